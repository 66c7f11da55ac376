# S8: streams skipped `Store::reserve`

**Found by** the test of streams.

**How it showed.** A streamed round was signed again after the guard was lost, and a stream was signed over another key's directory.

**Cause.** Streams had their own way into the guard, which neither wrote `rounds` nor looked at the directory.

**Fix.** A stream calls `Store::reserve` when it opens, and again before its block is signed.

**Tests.** `a_streamed_round_is_not_signed_again_…` and `a_stream_is_not_signed_over_…` in `crates/node/tests/nodes/signing/streams.rs`.

**Cost.** Two more syncs for a streamed round that is not its height's first.
