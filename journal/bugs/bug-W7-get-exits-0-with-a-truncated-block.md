# W7: `swell get > FILE` exits with 0 and a truncated block

**How it showed.** On a disk that filled up, the file had 999,800 of 1,000,000 bytes, or none of a short block, and the exit code was 0.

**Cause.** What follows the last newline stayed in standard output's buffer, and the error of writing it at exit was lost.

**Fix.** `get` flushes, and fails if that does. The other commands end their output with a newline, which flushes it.

**Test.** `streams::get_fails_if_the_end_of_the_block_cannot_be_written`, in `crates/swell/tests/cli`.

**Cost.** None.
