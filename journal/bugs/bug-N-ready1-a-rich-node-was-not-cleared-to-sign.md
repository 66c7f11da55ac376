# N-ready1: a rich node of a large network was not cleared to sign

**How it showed.** Among 1,000 scripted validators, one with half of the stake could sign within 4 s in only 2 starts of 8, though all the others were honest and answered. At `702784d` three answers were enough.

**The cause.** The jury of [N-sync2](bug-N-sync2-liars-and-slow-links-took-a-new-nodes-turns.md) is drawn from the whole stake, and the node's own seats count against it.

**The fix.** A node with a twentieth of the stake or more also looks at the others' seats alone. It may sign once some first part of them has so many witnesses that liars, with a third of the whole stake,
would have drawn them with a chance under 2⁻³² by Chernoff's bound. There are 256 such parts at most. Poorer nodes do as before.

**Tests.** `a_large_stake_of_its_own…` in `swarm/tests/readiness.rs`, and `a_rich_nodes_jury…` in `jury.rs`.

**The cost.** For such a node the bound on the liars' chance is 2⁻²³ for each start, and no longer 2⁻²⁴.

**What is left.** Of 8 scripted starts among 1,000, all could sign within 4 s with up to 13% of the stake and 30% silent, with 25% and 20% silent, and with 33 to 61% and none silent. With 13% and a third silent 6 could, and with 25% and 30% silent none, and among 250, with 16% and 30% silent, 6 could.
Such a node withholds the slots of its start, and signs later ones. Test: `known_issue_n_ready1_…`. To count its own seats for it, or to leave them out with the same lead, would let liars alone clear it:
with a third of the stake its own, they have half of the other seats. To hear two thirds of the stake takes longer than the turn.
