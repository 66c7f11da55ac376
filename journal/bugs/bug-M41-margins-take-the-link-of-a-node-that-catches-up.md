# M41: margins take the link of a node that catches up (narrowed)

**Who found it.** [Random scenarios of lasting load](../backlogs-under-load.md), in the simulator.

**How it showed.** At 45% load, a validator that was down for 7 s waited 13 s for a block that it had missed.

**The cause.** Margins are meant to fill idle links, but peers sent them to a node with a backlog too. They took up to a quarter of its link.
And old blocks were paced to fill the pauses between live ones. In short slots a pause is over before a request is answered, so they got their least rate while a seventh of the link was idle.

**The fix.** Where live blocks leave pauses of up to 2 s, such a node says that it is *behind*, in the lowest bit of its backlog. Providers then send it the least quota, and lane-mates copy only that much of its own lane.
Overdue blocks get what a lasting load leaves on average, as long as live blocks keep their pace.

**Tests.** `margins_do_not_take_the_link_…`, which now takes 10 s, and `a_lane_mate_with_a_limit_…`.

**What it cost.** Live blocks are slower at a node that is behind. In the worst case that we saw, its slowest took 3.8 s in place of 1.9 s.

**Attacked, and mended.** An equivocator's roots kept honest nodes behind, so honest blocks lost their margins. No node is behind now while such a block is live. Test: `a_proposer_that_equivocates_harms_only_…`.

**What is left.** Live blocks still go first, so from about 55% load an outage of a few seconds takes over 12 s to make up. Test: `M41-a-restart-at-two-thirds-load.toml`.
