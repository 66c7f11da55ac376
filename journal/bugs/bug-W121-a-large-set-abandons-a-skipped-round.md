# W121: in a large set, those that skip a round call its block abandoned

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** Of 132 validators, 70 were told the proposer. Nearly all the others denied the block.

**The cause.** A peer that lacked the header spoke for its links, even for those that had signed.

**The fix.** Once anybody vouches for a header, only a quorum at first hand or nearly all of the sample rules it out.

**Tests.** `in_a_large_set_those_that_skip_a_round_do_not_speak_for_their_links`.

**What it cost.** While a client waits for such a header, its node dials 16 validators a second.
