# The redesigns under faults

A model that wrote none of the code listed the promises, recorded clients' calls while real nodes failed under load, and judged the records with `tests/check`.
**A** is c21ac7ee, with the new live path. **B** is db9a6ffd, which adds bulletins, followers' compression, paths and sentries. No later commit was run.

The host was overloaded: up to seven networks shared about three cores. So no time of under 12 s was judged.

## Runs

| load | seeds | result |
|---|---|---|
| `test_full_links_under_faults`: uneven blocks, items, streams, capped and lossy links, one slow receiver | A 8100-8102; B 8120, 8121 | 5 pass |
| `test_ceilings_beside_liars`: two of eight validators send random signed messages | A 8113; B 0, 1 | 3 pass. B certified only 7 and 17 blocks |
| the same | A 8110-8112 | a node was not ready 90 s after the start, so no fault was struck |
| `test_followers_with_no_place` | B 8200-8202 | 3 pass |
| `test_a_scarce_resource_under_faults` | B 8130 (uplink), 8131 (CPU) | the first passes, and the second **stalls** |
| `test_faults_under_load` | A 7301; B 8301 | A has 7 **late calls**, at 7 nodes that all stood still for the same 4 s. B passes |
| `test_faults_of_paths_under_load` | B 8300-8302 | all 3 **miss time limits**, and nothing else |

## Promises

| promise | exercised | result |
|---|---|---|
| A root has one block's bytes, and served chunks are proven | all runs | held |
| A good block is never *invalid*, and no verdict goes back | all runs | held |
| Confirmed data is served, and outlasts kills and wipes | all runs | held |
| One block for a key and slot | twins and clones, also behind sentries and on two links, with both guards | held |
| No held header is omitted; lists name every proposer; certificates verify | all runs | held |
| The feed has each block once, in order, with no hole | the 12 passes of `test_full_links.py` | held |
| A slow receiver says that it leaves out blocks, and later gets them unasked | 5 runs | held. The last came 49 to 128 s after the load had ended |
| A follower with no place is not ready without its upstreams, or before it has the old blocks | upstreams paused, killed and cut off; wiped followers | held |
| Any follower gathers a certificate | 383 calls at followers with no place | **broken** in B: none was answered. It has since been fixed, with a case |
| No abort, no honest ban, bounded memory | aborts in all runs; the others in `test_full_links.py` | held. No process passed 160 MB |
| A fault costs only time, and every key is ready again | all runs | **slow**, as below |
| A block that a node in reach has comes within 12 s | the audits of 6 runs | **broken** in 2, as below |
| 2 s at p99; the proposer's cap; inconsistent encodings; drains; power cuts; changes of the set; over 8 validators | not exercised | |
| Forged or replayed bulletins; liars on capped links | not exercised: the lying peer has no such mode, and runs only on loopback | |

## What is open

**A receiver that leaves out blocks is not ready for a retention after one restart, or a cut of 8 s.** It is ready before that. It then awaits the blocks that it had left out, and has no room to fetch them.
With a retention of 100 s it was ready after 100 to 110 s, as at 9ef0a9f2. Its feed went on meanwhile, at four fifths of the link's rate.

**Starved nodes stay slow.** With six nodes on one busy core, a downlink of 1 Gbps was estimated at 0.5 Mbps, and at 1.3 after a further 80 s of refilling. In another run an idle downlink of 100 Mbps fell to 0.9.
In the runs with sentries, nodes were `refilling` for over 90 s, supplies took up to 19 s, and a ready follower said *missing* for 60 s of blocks that its upstreams had. Whole networks stood still for up to 17 s in them.
Those records have no estimates, so one cause for all is a guess.

| control | result |
|---|---|
| a calm network with four uplinks of 1 Mbps | no downlink's estimate falls |
| eight busy loops on the nodes' core, with spells of loss | estimates fall to 6 Mbps, and to 9 at 9ef0a9f2. The follower gets every block |
| seed 8300 with sentries, with a third as many networks on the cores | passes. That points at the CPU, and does not undo the three failures |

**A follower with a lying named upstream took 60 to 100 s to be ready,** though its other upstream was honest. Once a validator took over 90 s, after a liar had listed blocks and died. That was not traced, and has no case.
