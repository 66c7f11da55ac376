# The final audit

Earlier audits judged no deadline, upload cap or liar, and had at most 12 validators. For this one, a model that wrote none of Swell listed the promises afresh, and wrote [a driver and a checker](../histories/audit/README.md).

It ran ten trials of two minutes twice on the release build of cc0907cd (seeds 605148 and 592303), on 8 cores that were about a third busy, with disks in memory.
They had 7 to 40 validators, 445 faults and 5,796 certified blocks. **No wrong byte, lost block or second signature was found. The deadline is often missed at 70% load, and one upload count is over the cap.**

In the first round the driver stood still four times for 32 to 52 s, probably with the whole host. The counts include that round, but its times are not used.
Its `cap-liars` published nothing, since the driver and the nodes disagreed on the slot.

## Promise by promise

| promise | judged by | cases | broken |
|---|---|--:|--:|
| 1. Never wrong | each get's bytes against those sent | 115,254 | 0 |
| | roots encoded again; served chunks against their proofs | 553; 36,971 | 0 |
| | a reader's slices and end against what was written | 10,601 | 9 (a) |
| 2. On time, or missing | the p99 of each trial | 19 | **11** |
| | a get ends within its timeout and 0.5 s | 162,858 | 0 |
| | asking gets the block in 12 s, or as the backlog allows | 96,914 | **353** (b) |
| | a live node raises a verdict in 12 s; its reader gets the block | 37,100; 3,676 | **129; 19** |
| | a certificate comes in 5 s | 2,876 | 4, in the first round |
| | certificates verify; gathered ones too | 5,796; 389 | 0 |
| | a held block is never *missing*; a retained one never *expired* | 32,691; 162,072 | 0 |
| 3. One verdict | five kinds of inconsistent block are *invalid*; no good one is | 120; 165,584 | 0 |
| 4. A bounded proposer | the kernel's count of bytes | 56 | **1** (c) |
| 5. Custody | confirmed chunks are listed and served, also with no peer after a kill | 72,098 | 0 |
| | a ready node lists each certified block after a wipe, restore or bit rot | 2,112 | 0 |
| | at the end, every node gets every confirmed block | 34,447 | **203** (d) |
| | a drain ends, and confirms nothing meanwhile | 243 | 0 |
| 6. One signature | each turn. Other bytes are offered after each fault, and by a spare | 6,782 | 0 |
| Recovery | no crash, clean stops, all ready at the end; no honest offence | 1,759; 322 | 0 |

- **(a) is the checker's error.** Those readers were told *expired* after a standstill had outlasted the retention, which is true.
- **(b)** The checker estimates a backlog's time from a download of 1.25 times the blocks. That is stricter than the promised 8% of the link, so not every case breaks the promise. The second round has 32.
- **(c) is [probably other blocks](#the-count-over-the-cap).** Among six liars of 20, a proposer of 2 MB sent 5.03 MB in 6 s, against a cap of 4.8. No other count was over 0.97 of its cap.
  The kernel also counts what the node sends of other proposers' blocks, which the promise leaves out. The record cannot tell the two apart.
- **(d) is no loss.** All concern a validator that had left the set over a retention earlier. It answers `catching_up` for newer blocks.
  It also still accepts a supply, and gives it to its own clients, but every other node calls that block *missing*.

## Times

These are the second round's p99, in seconds, from a block's last byte until a live validator's client has it. *Calm* pairs have no fault in the 30 s before. Sizes are uneven, and 40% of blocks are streamed, but for `mild`.

| trial | load | calm | all | slowest pair |
|---|--:|--:|--:|--:|
| `mild`: plain blocks, one fault at a time | 70% | 0.69 | 0.79 | 2.0 |
| `cap`: a storm among 40 | single blocks | 1.90 | 1.90 | 1.9 |
| `cap-liars` | single blocks | 1.96 | 1.96 | 2.0 |
| `local` | no cap | 0.07 | 0.07 | 0.1 |
| `far` | 67% | 1.89 | **2.09** | 48 |
| `told` | 63% | 0.64 | **2.51** | 3.6 |
| `several` | 67% | 0.82 | **7.3** | 31 |
| `liars`, which is allowed 2.8 s | 66% | **3.14** | **11.7** | not within the retention of 80 s |
| `wide` | 67% | 1.43 | **32** | 51 |
| `sole` | 67% | 1.62 | **33** | 87 |

With streams, a validator downloads about 1.4 times the blocks, so 70% fills the slowest link. In the runs that were traced, the late pairs were at such a link, which does not catch up while the load lasts.

## The count over the cap

We added the node's own counters to the record, and played `cap-liars` on the same build, three or four networks at a time on three cores. They were saturated, so some counts ran for up to 9 s instead of 6.

| runs | counts | over the cap | highest, as a share of the cap |
|---|--:|--:|--:|
| as it is | 156 | 74 | 3.2 |
| slots of 20 s, so that honest nodes have every earlier block | 80 | 25 | 1.9 |
| one block in each new network (`--seconds 6.2`) | 24 | 0 | 0.99 |

Our first guess was a late honest node, and the second row refutes it. In the one such run whose totals we read, each honest node sent 7 to 42 MB of repair, and none received any. So it all went to the liars.
A proposer of under 1 kB sent 780 kB of repair in its 6 s. With no earlier block to ask for, no proposer sent over 12 kB of it. In the second row, the counts that are too high even without repair had run past the cap's end.

So the trial counts earlier blocks that liars draw, which the promise leaves out. The first record had no such counters, so for its one case this is an inference. The check is unchanged, and can still raise this alarm.

## What it found in d69a5111

| finding, with no fault of any node | before | after the mend |
|---|---|---|
| Honest blocks of over two shares waited behind later small ones, at 70% | p99 of 7.4 s | 1.8 s, in a similar trial |
| With 5% loss, streams on idle links stalled until the proposer's cap ended | p99 of 6.5 to 7.0 s (simulated); 6.5 s among real liars | 1.8 s among real liars |

## Real power cuts

A second checker judged [the records from separate machines](wire-3-on-machines.md). On the final code, all 13,536 confirmations were read back with no peer, and none of 1,447 turns has two roots.
The control, which does not sync, fails all 3,744 reads and signs 18 turns twice. A control that shared its disks with syncing networks failed only 5 reads, so the run of one network alone, with 2,174 confirmations, is the strong evidence.

## Checking the checks

- The checker caught all 506 faults that were planted in the final records. On real nodes, a wipe that was kept from the record broke 230 of 748 lists of custody, and twins on two sides of a partition broke 162 of 368 turns.
- Its first runs raised false alarms, and it was corrected before the final ones. It no longer expects an answer from a node that is stopping or down, a deadline at a follower, or that others can fetch a follower's supply.
- Faults were planted beside every judged read and signature of 56 [histories](../histories/README.md). Their checker's excuse for pins hides 397 of 41,183 losses, and none of a receipt. That for draining nodes hides 25, all of verdicts.
  That for cut-off twins hides 17 of 18,423 second signatures, in one history; the older one for lost witnesses hides 863.
- Each test that changed between d69a5111 and cc0907cd was read, and is as strict. So are two earlier changes to the proposers' tests: joined slices, and 67 kB for a block in chunks.

## After the last fixes

Another model that wrote none of Swell ran the ten trials on d36a130b (seed 255345), on 16 cores that were up to 72% busy at the median. They had 217 faults, 2,999 certified blocks and 87,172 gets.
**It found no loss, wrong answer or second signature. Seven trials miss the deadline.** All 254 planted faults were caught.

| trial | calm | all | slowest pair |
|---|--:|--:|--:|
| `wide` | 1.57 | **21.8** | 71 |
| `sole` | 1.18 | **4.44** | 65 |
| `liars` | 2.33 | **3.97** | 27 |
| `several` | 1.08 | **2.78** | 13 |
| `told` | 0.69 | **2.54** | 3.7 |
| `far` | 1.49 | **2.53** | 10 |
| `cap` | 1.67 | **2.01** | 2.0 |
| `cap-liars` | 2.15 | 2.15 | 2.4 |
| `mild` | 0.67 | 0.78 | 1.6 |
| `local` | 0.13 | 0.15 | 0.3 |

In `told`, a restored node asked for three blocks for about 40 s, until they expired, though five others had them. That is not traced. Elsewhere 28 gets, 13 verdicts and one reader were late.
Two of 39 upload counts were over the cap, at 1.25 and 1.08 of it, or 0.51 and 0.93 without repair.

The trials did not exercise [the three fixes to custody](leavers-late-sets-and-lone-twins.md), which were only read. The changes to the checkers are as strict. The new `on-full-links.toml` is looser than its first draft, and was accepted as a correction.

## Not judged

Over 40 validators, the default retention, heights and rounds, items, NAT, wrong clocks, full or slow disks, equivocating or colluding proposers, evidence files, upgrades, and the limits on clients.
