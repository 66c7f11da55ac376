# W96: behind NAT, one liar's list stands for a quorum

**Who found it.** The test of the fixes to lists.

**How it showed.** A restarted node whose only link lied denied a certified block.

**The cause.** Half of a node's links passed for a quorum, whatever their stake.

**The fix.** Such links must hold over a third. Otherwise the node reads the others behind NAT through a relay, in signed pages.

**Tests.** `behind_nat_one_liars_list_is_not_a_quorums`.

**What it cost.** Two new messages. A node with such links repeats that every 5 s.
