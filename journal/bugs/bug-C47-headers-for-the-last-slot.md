# C47: one liar keeps a follower unready for ever

**Who found it.** The test of lying peers.

**How it showed.** Honest lists had headers for slot 2⁶⁴ − 1, and nobody could read them to the end.

**The cause.** Honest nodes copied those headers, as in C44. A place with that slot loses its proposer on the wire.

**The fix.** That of C44: no honest list has such a header.

**Tests.** `a_liars_header_for_a_far_slot_is_neither_given_nor_kept`.

**What it cost.** Nothing.
