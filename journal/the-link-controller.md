# The link controller

**Decision.** Each direction of the link has one state machine, which [a table in the specification](../docs/protocol.md#the-controller)
describes. Trains and real traffic are two sources of events for it. It replaces the rules of [the first version](estimator-a.md).

## The problem

That version had grown a rule for each seed that failed: 1,885 lines, 22 tuning values, eleven booleans for its modes, and
ten places that set the estimate. Nobody could say what it would do next. A review then found what its rules assumed.

- **That links are idle between blocks.** With small blocks 250 ms apart no train ever ran. Old blocks were not read at all. A train that
  met their queue took it for TCP's, and believed 1.6 times what it found.
- **That a first block can wait.** The first guess was 8 Mbit/s, and a block after a cold start took 3 s.
- **That the last reading is the truth.** One train, or two readings of a few paths, could cut a measured rate to a tenth.

## What changed

| before | now |
|---|---|
| trains wait for a pause, and for the second half of a slot | they run beside all traffic, and give way only to a block that is longer than they are |
| five reasons to search, two earlier peaks, a budget | one timer: a probe is paid for by waiting |
| any train can lower the estimate | no train lowers a measured rate |
| a fall is to the better of two readings | a fall is to the most that the link delivered in the last second, or that all peers acknowledged |
| a train that meets a queue multiplies its result by 1.6, which made one downlink in 40 wrong by that factor | a block whose first pieces meet a queue competes, and the estimate stays true |
| a proposer doubts a guess, and goes back to earlier peaks | gone: its first hop corrects itself |
| the first guess is 8 Mbit/s | 100 Mbit/s |

## What went wrong on the way

All simulated, with 120 validators, 3 blocks and 4 to 8 seeds.

| what we tried | what happened | the change |
|---|---|---|
| Reading every path, at all times | An idle node helped six peers to fill their downlinks, saw loss on every path, and cut its uplink to a fifth | Only paths that carried pieces have a say on real traffic |
| Confirming until two trains agree | Behind a policer the next train always passed, and the probe began again: links were believed 3 to 4 times too fast | A confirming train that fills the link is the last |
| Beginning at a sixteenth of the new guess | A 10 Mbit/s link was full at the second train, before its usual loss of 5% was known. That loss was taken for overflow, and `brief-storm` lost 6% of some uplinks | Begin at a 32nd, and count the error of the usual loss as chance |
| Learning the usual loss from a train that the next one beat | A downlink's rate is counted after its loss, so 40% of overflow was learnt as usual, and the link never seemed full | The next train must deliver 1.25 times as much |
| Two readings in a row lower the estimate | As a block ends, only paths to busy receivers are left. The worst uplink of a run was believed at a third to a sixth | The most of the last second |
| Keeping the guess when no train shows a full link | A third that acknowledge everything are the reference paths, so no train ever does (in the model link) | Two trains that carry no more also show it, as in BBR |
| Keeping the best word of the last second | Behind a short queue one lucky reading kept a proposer 30% too fast for a second, and it spent its allowance | Keep only what all paths confirmed |
| Believing the reference paths under heavy overload | Loss comes in bursts, so some paths are spared: they lost 18% where all lost 50%. In `wrong-estimate` a block took 6.7 s | A link delivers at most 1.5 times what is acknowledged |
| Telling peers the new guess | A proposer took its receivers for eight times as fast, and risked twice as much: 4.9 s in a scaled `cold-start` | A guess at the downlink is not told |
| Trains beside any small block | On a link that 100 kB blocks loaded to 70%, they made 1% of pairs late | They also give way to blocks that take half of the link |

**Telling TCP's queue from our own** took four tries. p99 of `links/beside-tcp`, 12 seeds of 3 blocks; the old rules gave 2.56 s.

| a block competes if | p99, s | |
|---|--:|---|
| its proposer's queue jumps by 30 ms, at a gain of 1.2 | 3.29 | it is often in Startup then. `brief-storm` competed against its own error |
| the queue is longer than its growth explains, at a gain of 1.5 | 2.89 | a first reading understates growth, so a wrong estimate competed with itself |
| no piece has met a short queue | 2.96 | one receiver with a queue of its own, which it subtracts, ends that |
| **its first five pieces met a queue, in either direction** | 2.59 | receivers beside TCP gain too |

**A wrong guess.** We expected that padding would have to be topped up to a total rate, so that a train on a busy link meant the same as one on an
idle link. It need not be. The meter already counted all bytes; only the rule for rivals took the queue for somebody else's.

**The first guess.** p99 of `cold-start`, in ms, over 8 seeds of 2 blocks. The scaled copy has an eighth of the rates and of the block.

| first guess, Mbit/s | 100 to 500 Mbit/s | 12.5 to 62.5 Mbit/s |
|--:|--:|--:|
| 50 | 2,109 | 1,730 |
| **100** | 1,755 | 1,740 |
| 200 | 1,748 | 1,959 |

A guess that is eight times too high costs nothing, and one that is half of the truth costs 350 ms: a link that is offered too much is at least full.

## Checked as a whole

The controller and [the first hop](the-first-hop.md) were written side by side. Together they met the targets for links that change, on fresh
seeds. The attacks, the search and the README's example each found something that those scenarios could not. All figures are simulated unless they say real.

### Liars that have a relay to themselves

In `attack-third`, a few honest uplinks in each run were believed at a twentieth of their rate, for the rest of the run. We had relied on two honest paths
outvoting any number of liars. But peers choose whom a relay sends to. Six liars that subscribe to an idle relay are all of its paths. Its low
estimate then kept honest subscribers away, so nothing corrected it. In the model link, liars that acknowledge everything talked it up in the same way.

| option | why not |
|---|---|
| believe a fall only if most contacts carried pieces | no relay in a large network would ever learn of a real fall from its traffic |
| send a few packets to contacts drawn by lot, as witnesses | fq_codel and policers spare light flows, so real falls would be denied |
| let a fall last only for one block | a link that has really fallen is overloaded anew in every block |
| **believe it, check it with a train, and stop believing once a train has refuted it** | honest links behave as before, and liars succeed once, for about a slot |

Only the last was built. [The specification](../docs/protocol.md#10-measuring-the-link) has the rule.

| `attack-third-100`, two seeds of 8 blocks | before | after |
|---|--:|--:|
| the most underestimated honest uplink, true over believed, in the last four blocks | 25.8 and 3.4 | 1.00 and 1.00 |
| late pairs, of 1,056 | 7 | 0 |

Two things went wrong on the way, both in the model link.

- A train far above the link's rate cannot be read. Honest paths lose so much that few have a say, and false acknowledgements are most of the rest:
  a routine train *raised* an estimate by half. So a train that only the median path shows to be strained can lower an estimate, and never raise it.
  And a fall is checked from below, at twice the claim.
- Checking a downlink at once confirmed a dip while it lasted, and so missed the recovery. Only an uplink is checked on credit.

What is left: a check's few helpers can be mostly liars by chance. With every busy path a liar's, 9 of 2,400 blocks in the model began with too low an estimate.

### Liars that have a proposer to themselves

Full-length runs under attack had single blocks that were late for everybody: five in the first 118 of `attack-third`. We suspected that day's deletions, opening rates
and grants. Traces of three such proposers, at 100 and 250 validators, all showed something else. Within 60 ms of publishing, the uplink's estimate fell to between a fifth and a thirtieth of
the truth. It then climbed by about a tenth in each reading.

"A proposer picks its own paths" had been applied from 1.2 s *before* its turn until 6 s after it. But before its turn a node sends only what it is asked for, and its honest
subscribers have just left. So the liars were all of its paths, no train could run, and they were believed even if a train had refuted them. The opening rate
did not help, since the block's first reading was still theirs.

| change | what it stops |
|---|---|
| paths are a node's own only while it seeds its block | refuted liars being believed again |
| around a turn, with no live block, a relayed fall is only a claim | a first lie that no train could check |
| a block's opening forgets the reading under way | the last lie overturning the opening |

| simulated, 20 blocks | worst block before, s | after | late pairs before | after |
|---|--:|--:|--:|--:|
| `attack-third-100`, seed 31011 | 9.07 | 2.55 | 132 | 0 |
| `attack-tenth`, seed 31007 | 4.13 | 1.89 | 224 | 0 |
| `attack-third`, seed 31004 | 5.74 | 2.58 | 166 | 0 |
| `attack-third`, seed 31006 | over 6 | 2.42 | 332 or more | 0 |

These seeds were picked because they failed, and they are few. Three seeds each of `scaled`, `shifting-links` and `few-validators` give the same times as before, to the millisecond.

We also tried believing no relayed fall at all between blocks until a train had borne it out. In the model, a link that had really fallen to a third was then still believed
at 1.4 times its rate after 5 s.

What is left: a lie that is told earlier, and not checked in time, still stands as the block begins. The block then opens at the least rate, and in the model
takes about a second to find the link. Liars that are most of a block's first five pieces can also make it compete, which climbs more slowly.

### What the search found

Seeds 6,000,100 to 6,000,700 falsify estimates and change links. Seven broke a promise, all with 12 validators or fewer.

| what happened | why | the change |
|---|---|---|
| among 4 validators a proposer stayed 22 times too slow | a reading needed all three contacts, so one that took no pieces prevented it | two thirds of them are enough |
| a small block took 2.7 s | no downlink was known yet, so the block opened at the rate that uses its allowance in 6 s | it opens near the pace |
| a downlink of 46 MB/s was measured at 0.7 | half of the helpers refused, so trains stopped growing, which was taken for a full link | that needs a queue or loss on the median path |

One seed, 6,000,473, still takes 2.2 s. It has two validators, where one path cannot tell a node's own link from its peer's. The next 600 seeds broke nothing.
On a later build two more did. In each, a proposer died, came back with only a guess, and spent its block's whole allowance on its own router: the margin guards only seeds.
Such an allowance now takes 2 s to spend, by when readings have come.

### The README's example

Four validators on loopback, with slots of 1 s. Every block of 5 MB took 0.42 s, for as long as the same validator proposed. A proposer gets no
blocks, so its own downlink stayed a guess, which is given as zero. That counted as the slowest downlink, and held the margin's pace down, so no link ever carried
more than its guess. Unknown downlinks are now left out once most are known. The first three blocks take 0.43, 0.25 and 0.20 s; real, 0.33 to 0.42, 0.17 to 0.33 and 0.11 to 0.17.

The first is bounded twice: 5 MB take 0.38 s at the first guess, and a proposer that knows nothing of its receivers spreads its margin over 0.3 s.
`a64efa2` took 0.2 s because `swell init` declared 1,000 Mbit/s.

### A cold start with 250 validators

We had found that a guess eight times too high costs nothing. That was with 30 validators, where everybody links to everybody. With 250, on an eighth of
the rates, the proposer has had time to dial only two entries in a lane. A slow entry that believes in 100 Mbit/s sends copies and relays alike into its router's queue, so
that its order of priority counts for nothing. The first block, 3 s after the start:

| option | seeds | its p99 | what else |
|---|--:|--:|---|
| none | 8 | 2.51 on average, and 3.90 at worst | |
| a first guess of 50 Mbit/s | 4 of the worst | 2.17, and 2.37 | unscaled, `cold-start` goes from 1.7 to 2.1 s |
| **a guess is no faster than the first long block needs** | the same 8 | 2.24, and 2.63 | blocks of 5 MB or more are untouched |

On an earlier build, probing sooner gained nothing, nor did treating uplink as scarce; ignoring entries' claims gained about 0.1 s. Even a guess that was right
for the slowest links left 2.1 to 2.2 s. We took the bound to be that nobody knows yet which relays are slow, which [was wrong](#the-first-block-again). Of eight fresh seeds, seven took
1.75 to 2.33 s. The eighth took 3.5: its proposer had lost its disk, so [its cap](the-upload-cap.md) had allowed it 23 links for 16 lanes.

### A receiver that never climbed back

In one real run, 8 validators shared 32 cores at a load of 140 to 250. One came to believe in a downlink of 7.8 Mbit/s, and still lacked a block of 46 MB after 36 s.
The host stayed overloaded, so we cannot say that the node had stopped waiting for cores. But it answered most requests within 0.1 s, and the other six receivers had the block in 11 s.

We multiplied one receiver's estimate by 0.02, just before a block of 8 MB on links of 100 Mbit/s. Among 8 or 12 validators it sometimes stuck.
In the run that we traced, four peers sent pieces, a reading needed five, and no train runs beside a live block. Nothing could move the estimate, so the block kept its own pace low.
The record of the real run does not show its paths, so this cause is likely there and not proven.

The quorum guards against peers' word. What has arrived on a downlink is the node's own count, and needs none. So two periods that bring over 1.1 times the estimate
now count as carried, on however few paths. Grants add up to 1.2 times the estimate, so a link with room does bring that. We did not lower the quorum, since a few thin paths could then cut an estimate.

| the receiver's time, simulated, 6 seeds each | before, s | after, s |
|---|--:|--:|
| a live block, 8 validators around the world | 3.9 to 6.0, and once not within the run | 2.3 to 3.3 |
| the same with 12 | 2.0 to 4.0, and once not within the run | 2.0 to 2.4 |
| a fetch by name after a restart, 5 to 12 validators | 2.1 to 6.2 | 2.1 to 6.2 |

`scaled-storm`, `brief-storm` and `few-validators` did not move by a millisecond (12 paired seeds of 3 blocks). What is left: waiting for a core is still read as a queue, unless a timer is 125 ms late.

### Shared uplinks

Only the first block or two are late: 1.9 to 2.3 s, and then 1.6 to 1.9 (three seeds of 12 blocks). Twenty validators share an uplink of a quarter of their sum, and no train of one
can show that. They learn it from the first block, and a proposer among them loses a quarter of its seeds meanwhile. Probing all at once, so that trains would meet, did not
help: 1.8 to 2.3 s. We added no rule. Trains now refute what such relays have rightly learnt, which costs later blocks about 50 ms.

### What probes take

The share of the slowest links that padding takes, among 64 validators, in either direction:

| | the worst minute after the first 30 s | on average |
|---|--:|--:|
| routine probes every 110 s | 1.5% | 0.5% |
| the first wait drawn by lot | 1.2% | 0.55% |
| the same, every 200 s | 1.4% | 0.36% |
| **the same, and a slight fall of a downlink takes a flow of three readings** | 1.1% of one link, and under 0.95% of the others | 0.34% |

Nodes that had started together probed together, and a slow node helps its fast peers as much as any other does. Blocks of 200 kB, which last
for two readings, wore downlinks down by up to a quarter, and each such error cost a confirming train. That alone is 0.8% of a minute. The first minute
takes 2.5% of the fastest links and 6.7% of the slowest, nearly all in its first 15 s.

## The first block, again

Figures are simulated unless they say real.

**A wrong explanation.** We had said that a cold start with 250 validators is bound by not knowing which relays are slow, and that one seed was unlucky with its cap.
A trace showed that every seed was. A node may sign one slot early, so the next proposer always *may* have published before it started, and
[its cap](the-upload-cap.md) allowed it three handshakes a second until 16 peers had answered. It began with some 30 links.

| `cold-start`, 8 seeds | mean p99, s | worst |
|---|--:|--:|
| before | 2.09 | 2.29 |
| no cap after a restart, which breaks promise 4 | 1.76 | 1.81 |
| **three answers lift it, if none knows of any block** | 1.76 | 1.85 |

Signing still waits for 16. The cap now also assumes that one of the first three peers has kept its disk. With the proposer and 30% of 70 validators wiped
just after a block of 1 kB, it sent 155 kB of the 258 allowed, against 152 before (8 seeds).

**The README's example** was bound twice, so two things had to change.

| | the first block of 5 MB, s | 50 validators on 12.5 to 62.5 Mbit/s, with no delay, cold |
|---|--:|--:|
| before | 0.43 | 1.70 |
| while receivers are unknown, the margin leaves at twice the rate that is acknowledged | 0.39 | 1.69 |
| that, and readings every 50 ms in Startup | 0.22 | 1.68 |
| that, and a first guess of 300 Mbit/s for any block, anywhere | 0.13 | 2.2, and 2.2 around the world |
| **that, and four times the guess if every contact is within 5 ms** | 0.11 | 1.67 |

On real processes, on a loaded host, the first three blocks came 0.12, 0.09 and 0.09 s after their headers, against 0.41, 0.22 and 0.18 (one run each).
Six fresh seeds of `cold-start` took 1.71 to 1.79 s. The guess is still no faster than the block needs, which is what keeps it harmless on slow links with no delay.

**Seed 6,000,473** was not about having one path. Its two validators propose so often that they had not measured their downlinks, so the pace was a fifth of the mean uplink,
and the floor under a false estimate was too low to act. Unknown receivers are now taken to need 1.4 s for a block. We first opened at all that the margin affords. That
overloaded a proposer on 10 Mbit/s that knew better, and cost it 58 ± 17 ms.

**Seed 6,021,809 is not mended.** Among four validators, some behind policers, a proposer's estimate is 240 times too high and a receiver's 6 times, as two of its blocks overlap. Both spend their
allowances, and the second takes 4.1 s. Of 200 other draws of that scenario, 20 broke a promise before these changes and 19 after. We did not trace the others.

**Shared uplinks, once more.** Four fresh seeds of `shared-links`, with 4 blocks each:

| | the first block, s | the fourth | mean change, ms |
|---|--:|--:|--:|
| as it is | 2.07 to 2.43 | 1.59 to 2.17 | |
| one reading of heavy overload lowers an uplink | 1.99 to 2.44 | 1.59 to 2.12 | -23 ± 54 |
| trains never refute a relay's traffic, which liars could use | 2.07 to 2.43 | 1.58 to 1.70 | -51 ± 84 |
| without the thin path (two seeds) | 2.05 and 2.40 | | |
| without the shared uplinks (the same two) | 1.60 and 1.60 | | |

So it misses 2 s, the shared uplinks alone cause that, and learning faster does not help. A node measures its link when its neighbours are idle, so some believe in up to eight
times what they get in a block. Later, a lone train refutes what they have learnt, exactly as it does a lie. Telling the two apart needs to know who shares an uplink, which
no node can see. In the worst seed the late validators were the slowest of one region, and the run broke P2a. We added no rule. An operator who knows can set `max_up_mbps`.

## What the rules are worth

Each rule was switched off, on 4 to 8 paired seeds of seven scenarios cut to about 50 validators, and in the model link. Changes are of a block's p99, in ms.

| deleted | what it had bought |
|---|---|
| the state ProbeUp, its growing gain and its way back to Startup | nothing. Steady offers 1.12 times the estimate once it is calm, and then rises on one reading |
| one ample reading overturns a guess | nothing: -27 ± 21 behind short queues |
| a path with a bad score loses its say | nothing in `attack-third`, now that trains check claims |
| the level's model of its own lag, over nine steps | nothing. The level is a straight line in the queue, times a boost while lanes are dry |
| the first train follows the roster's rate; two stalled trains in place of one; loss is ignored until its usual share is known; heavy loss on other paths; losses with no arrival; no gain while competing | nothing, alone or together |
| stopping trains on `publish` | nothing: the cap does that |

| kept | without it |
|---|--:|
| limits on thin paths | +260 ± 269 among 7 validators with one, and the worst block 3.2 s for 2.4. It is also the only answer to congestion on one path |
| a large fall needs more overload | +61 ± 22 behind short queues |
| a block that begins to compete keeps its offer | +109 ± 37 beside TCP |
| light traffic teaches the usual loss | +27 ± 26 behind short queues |
| a short flow cannot lower a downlink slightly | +22 ± 16 there, and more confirming trains |
| a train that bears out the roster needs no second | one more train wherever the roster is right |

**The boost took three tries.** A plain integrator in place of the whole level cost 383 ± 69 beside TCP, since it yields without end. A boost that stopped at 0.9 of the
link and fell as fast as it rose matched the old level in every honest scenario, and cost 88 ± 37 in `attack-third` (22 seeds): while lanes are dry it left a tenth of the link idle.
It now rises until the queue is as long as is wanted.

**Eight seeds had hidden two faults.** The model's test of liars that have a relay to themselves went red after a change that only moved random draws. Over hundreds of seeds,
the old code failed it too.

| liars | what happened | seeds | the change | after |
|---|---|--:|---|--:|
| acknowledge everything | the check ran at twice the claim, was unreadable, and ended nearer to the claim than to the truth. The estimate then grew without bound | 2 of 100 | check at twice what trains had found; a rise is borne out only if all of it is found | 0 of 200 |
| report loss | they were most of a slow train's eight helpers, so its median was strained | 4 of 200 | only the reference paths bear out a fall | 1 of 200, for two blocks |

**Probes had no margin** under 1% of a minute. A slow node paid 0.33% for its own routine train and up to 0.68% for its peers', and a lucky reading added 0.77% for a confirming train.
A routine train is now 1.5 times the estimate, it is confirmed only if it finds a quarter more, and a confirming train lasts 250 ms. The worst minute of 64 links is 0.88%.

That is after the first 30 s. A node is ready before its first probe begins, so all of the first minute's padding comes after that. Doubling up to a link's rate and confirming it takes
0.7 s of the link, or 1.2%, before any peer is helped. So that minute cannot be under 1%, unless *ready* waits for the probes, which would hold a new network up for about 10 s. We left it.

**A wait for a core still reads as a queue.** The kernel's receive timestamps would tell the two apart. But `quinn-udp` 0.5 does not give them, so we would need our own `recvmmsg`, and a
time on every datagram through QUIC to the protocol. A sender's wait, between the stamp and the wire, would remain. We did not build it. An estimate falls no lower than what
the node has handled in the last second, and a train checks a fall of a fifth.

### Size

`capacity/` had 1,885 lines without its tests before the rewrite, and 2,023 before these deletions. It has 1,938, so it has not shrunk: it has gained the checks on claims, and debts for useless pieces.
The controller, the judge and the prober are 787 lines, where the estimate, the search and the prober were 875. It has four states, and 13 tuning values against 22.
