# C130: two clean restarts withhold a certified block's header

**Found by** the test of the proposer's word.

**How it showed.** Its bytes had been proposed again in a round that two of seven entered. The fix of W126 had caused this.

**Cause.** Restarted validators could not help to rule out the later header.

**Fix.** They can if the root has an accepted header, since nothing is denied then.

**Test.** Its script, and `restarts_do_not_withhold_a_header_whose_bytes_two_validators_have_seen_again`.

**Cost.** Beside restored signers, the older header can be given, as in W138.
