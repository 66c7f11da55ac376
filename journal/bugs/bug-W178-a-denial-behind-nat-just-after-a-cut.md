# W178: a validator behind NAT denies a header just after a cut

**Found by** the test of the proposer's word.

**How it showed.** It was cut off with half of its links, and said 404 of a certified header.

**Cause.** Its check takes half of its links for a quorum, and they have not noticed the cut.

**Fix.** A denial now needs a [survey](../surveys.md). Such a validator has half of its links read a quorum's lists afresh, and then reads theirs.
A follower had the same fault when its upstreams were cut off, and asks one of them.

**Tests.** Its script, `a_validator_behind_nat_denies_no_header_before_…` and `a_follower_denies_nothing_before_…`.

**Cost.** Two more messages, and two more round trips for each denial at such a node.
