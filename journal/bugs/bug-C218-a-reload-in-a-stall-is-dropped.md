# C218: a reload during a stall of the disk dropped the new epoch

**Who found it.** The test of the operator's tools.

**How it showed.** The disk was frozen for 10 s at a SIGHUP. It recovered, the node was ready, and at the epoch it was outvoted.

**The cause.** The reload ended at the first set whose save stalled, and nothing repeated it.

**The fix.** Such a reload is repeated until it ends otherwise.

**Tests.** `test_a_reload_during_a_stall_of_the_disk_takes_its_epoch`.
