# M122: the uplink of a stalled proposer idles

**Found by** the storm among 1,000 real validators.

**How it showed.** A proposer on a machine with 57% steal made its block 0.2 s late everywhere. Among 16 real processes, stopping the proposer for 10 to 40 ms at a time cost 0.3 s.

**Cause.** The queue of seeds held 24 ms of the uplink, and the seeds' pace was saved up for 8 ms.

**Fix.** While stalls recur, [both cover the longest](../a-window-for-seeds.md#a-proposer-whose-host-stalls).

**Test.** `stalls_are_expected_only_while_they_recur` and `seeds_fill_the_uplink_of_a_host_that_stalls_…`.

**Cost.** Such a proposer's control packets wait up to 42 ms longer while it seeds. A router with a shorter queue drops some seeds.
