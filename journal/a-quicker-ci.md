# A quicker CI

**Problem.** `.ci/run` took 33 minutes on 32 cores, mostly one step at a time. Tests of real nodes wait on timers, so the cores
were idle while those ran. The goal is 15 minutes from a fresh clone, with every check kept.

## Decision

All jobs start at once, and a job waits only for the jobs that it needs. The kernel shares the cores by priority:

| priority | work |
|---|---|
| normal | real nodes, each job in its own network namespace so that ports cannot collide |
| nice 5 | the workspace's test build, which most jobs wait for |
| nice 10 | the simulations and property tests inside `cargo test`, through a Cargo runner |
| nice 15 | other builds, the scenarios, and the longest simulations |
| `SCHED_IDLE` | short jobs, and the searches, which can use many cores |

Cargo locks its target directory during a build, so each job that builds has its own. Together they take 8.3 GB.
The packaging check is built without optimisation, since nothing runs it. With a Cargo runner, rustdoc warns that it runs a
crate's doctests in one process. They all still run.

We did not try cargo-nextest. CI must run the README's `cargo test`, and some tests share a lock or a port counter in one process.

## Measurements

One run from a fresh clone with the code of 02005d91, on 27 cores. **Unrelated builds used the same cores at normal priority**,
so the end times are far later than on a quiet machine. The idle jobs were starved, and we raised them to normal priority by hand
after 13 minutes. The CPU column depends much less on that load. Times are minutes:seconds.

| job | ended at | CPU |
|---|---:|---:|
| setup | 0:04 | 0:03 |
| python | 2:36 | 0:10 |
| build | 3:49 | 35:48 |
| power_cuts | 3:50 | 0:00 |
| paired | 3:52 | 0:01 |
| monitoring | 3:59 | 0:01 |
| upgrade | 4:16 | 10:24 |
| fuzz | 4:35 | 1:37 |
| codec | 4:41 | 2:13 |
| deny | 4:45 | 2:21 |
| conformance | 5:01 | 1:47 |
| long_nodes | 5:21 | 0:35 |
| histories | 6:15 | 0:54 |
| cometbft | 7:42 | 4:56 |
| chain | 8:15 | 32:31 |
| test | 9:31 | 24:59 |
| aarch64 | 11:21 | 5:13 |
| long_protocol | 11:53 | 4:53 |
| lint | 18:23 | 7:07 |
| package | 21:33 | 13:53 |
| long_sim, with thousand | 21:48 | 75:14 |
| scenarios | 23:53 | 124:36 |

A second run, with warm builds and the final priorities, passed all real-node jobs. In it, `thousand` took 22:28 of CPU.

The sum is 349 minutes of CPU, so 32 cores need at least 11 minutes, and two cores about three hours. Simulations are over half
of it. **This run does not show that the goal is met.** That needs a run on a quiet machine.

## What went wrong

- At first, all work that no test waits for ran at idle priority. About 200 threads then shared the spare time equally, and
  serial work ended last: clippy, packaging, the two simulations of 1,000 validators, and the largest scenarios. These now run at
  nice 15, and half as many scenarios run at once. The table is from before that change.
- `handle::every_block_of_a_burst_is_kept_whole` failed in one of two runs of the real-node jobs under that outside load.
  `publish` returned `Refused(CatchingUp)`. We have not found the cause, and the test is unchanged.

## With the ledger, streams and several proposers

A run with warm dependencies took 26:57 and 411 minutes of CPU. Other builds and simulations shared the cores, and the host withheld up to a quarter of them.
The scenarios took 173 minutes of CPU, the long simulations 76, and those of 1,000 validators 40. So 32 free cores need 13 minutes at least. **Fifteen minutes has not been shown.**
