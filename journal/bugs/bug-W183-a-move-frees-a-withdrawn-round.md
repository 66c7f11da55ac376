# W183: a clean move frees a round whose stream was withdrawn

**Found by** the test of the fixes of C124 and W166.

**How it showed.** A key began a stream for the next round, and published the next height's block. After a clean stop, its new disk signed that round, which readers had seen withdrawn. The fix of C124 caused this.

**Cause.** A release goes by the highest slot that was used. If that is of a later height, `taken::signed` can leave the next round free. It takes a leeway of three or more.

**Fix.** Such a release also takes the rounds of the present height that could be signed early.

**Test.** `a_release_after_an_early_block_takes_no_later_slot` in `crates/signing/tests/signer/returns.rs`.

**Cost.** Those rounds, after such a move.
