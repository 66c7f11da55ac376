# N-api9: a follower gives up a block that only waits behind a live one

**Who found it.** A tester.

**How it showed.** Where each live block took a follower's link 18 s, a retained block that a client waited for never came, though 30% of the link was spare.

**The cause.** A block that had gained nothing for 15 s was dropped with all its chunks, whatever the reason.

**The fix.** One that is still sought keeps its chunks until no piece of any block has come for 15 s in all.

**Tests.** `a_block_that_a_client_waits_for_keeps_its_chunks_while_a_long_live_one_goes_first`.

**What it cost.** Nothing. The same number of blocks is held.
