# M140: long ticks on cores that were not full, and at a proposer

Never released. [Starved cores](../starved-cores.md) has the design.

**Found by** the run of `full-links` among 400 validators on separate machines, and by the test of shortages.

**How it showed.** The machines were 60 to 70% busy. The p99 was 1.20 s, against 0.59 s for 2fc3de4f, and receivers on 100 Mbps fell up to 5 s behind.
In the second case a proposer shared its core with busy loops, and its blocks took up to twice as long as before.

**Cause.** The longer tick began once the network thread waited for a core for 15% of the time. That is ordinary queueing on such machines. The tick then counted in the load, which switched on
the other rules for a shortage; with one of them, the pacer's longer queue, switched off, a smaller set was as fast as before. At the proposer, the pace of seeds saves up 8 ms, so a tick of 40 ms can send only a fifth of that pace.

**Fix.** The cores count as crowded from a waiting of 65%, and for 8 s at most after that. The least quotas need a load of 0.75, not 0.4. A node that has seeds to send keeps its short tick. A rule that ignored More on loaded cores is undone.

**Tests.** `lasting_waits_lengthen_the_tick_until_they_end_and_neither_a_burst_nor_ordinary_queueing_does`, `ordinary_queueing_after_a_shortage_does_not_keep_the_tick_long`, and
`a_block_has_a_quota_while_the_cpu_has_lately_been_loaded_however_idle_the_links_are`. The proposer's short tick has no test in CI, since the simulator has no ticks.

**Cost.** Full cores get the longer tick after about 1.3 s, and not after 0.2 s.
