# R4: a lying third takes a block past 2 s

**Open.** The guarantees allow 2.8 s when a third withhold, delay or corrupt. The aim is 2 s whatever they do.

**How it shows.** Among 24, of which eight withhold, the slowest pairs take 2.1 to 2.3 s (simulated, four seeds).

**Cause.** A liar looks like an honest entry or provider until its pieces fail to come, which takes about 0.5 s to see. The slowest links need 1.6 of the 2 s when nobody lies.

**Where the time goes.** In the test's late block, the proposer has the slowest link. It sends 1.51 times the block in seeds, which takes it about 2 s, and takes seeds back 59 times.
Receivers with twice its link are among the last, so they wait for the seeds and not for their own downlinks. In 2 s that uplink carries 1.56 times the block, and k chunks with their proofs are 1.09.
So the liars may have under 30% of the seeds, less the time for two more hops, and by lot they have a third until they are found out.

**Tried, and failed.** The p99 of seeds 0 to 3, in seconds (simulated). No run was within 2 s.

| | |
|---|--:|
| as it is | 2.15 to 2.28 |
| lanes move sooner (`fetcher.grace_ms=50`, `scarce_grace_ms=50`) | 2.07 to 2.27 |
| seeds are given up sooner (`seeder.monitor_ms=400`) | 2.15 to 2.24 |
| a new provider has its whole share at once (`fetcher.trial_share=1`, `all_trials_share=0.5`) | 2.16 to 2.25 |

It is not shown to be impossible. [T6](bug-T6-liars-slow-the-proposer.md) and [T1](bug-T1-the-allowance-is-spent-too-soon.md) have more that was tried, and the cases that pass even 2.8 s.

**Test.** `scenarios/known-issues/R4-a-third-withholds.toml`, which is expected to fail.
