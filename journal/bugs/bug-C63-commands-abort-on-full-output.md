# C63: commands abort on full output

**Found by** the test of field use.

**How it showed.** Commands aborted when their output was closed or full.

**Cause.** `println!` and `eprintln!` panic if a write fails.

**Fix.** The macros of `console.rs` do not, and clippy keeps the others out of the program's crate.

**Test.** `endings::commands_keep_their_status_when_their_output_is_full`.

**Cost.** None.
