# C76: a vote ended with its link

**Found by** the test of the fixes to signing.

**How it showed.** A node that had met a spare refused, for good, the told slot in which two peers restarted.

**Cause.** It dropped a vote with its link, and a new link's vote begins after the current slot.

**Fix.** It keeps each voter's last vote. No twin can get those slots.

**Tests.** `a_vote_outlasts_its_link` in `crates/signing/tests/signer/gaps.rs`.

**Cost.** A twin that has restarted, and so needs no votes, is no longer kept out of such a slot by chance. A slot that begins while most voters have no link is still lost.
