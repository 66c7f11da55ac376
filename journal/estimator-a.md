# Measuring links with trains

## The problem

The roster has no rates, and the first block counts. In `brief-storm` each 1% of underestimate costs 18 ms.
Delay is absent behind a policer and capped by a short queue, and 5% of loss alone must mean nothing.

## The idea

A link's rate is what it delivers while it is full (BBR). To fill it, send doubling trains in idle time and then
a longer one (the probes of Google's congestion control). Two things are ours. The trains are spread over many
peers, and every path samples the same link, so one path alone gives the link's rate. And a full link spares no
path, so only the paths that fare best can say that it is full. [protocol.md](../docs/protocol.md), section 10, has the rules.

## What each version taught

All simulated, with `swell sim scenarios/NAME.toml --diagnose`, 30 s of warm-up and 3 to 20 blocks of one or two seeds.

| what went wrong | figure | the change |
|---|---|---|
| The best half of the paths are partly just lucky, so uplinks were believed 3% too fast, with a gain of 4% on top | `brief-storm` 2.01 s, then 1.97 | Once the link is known to be full, believe the other paths as far as luck explains. Aim at a queue of 15 ms, not 50 |
| A relay saw 8% loss at a quarter of its rate, from its subscribers' downlinks | an estimate of 0.17 of the truth | A large fall needs a clear overload |
| A 400 ms policer passed every short train | 2.6 times the truth | Confirm at the rate that drained the burst, and do not search such a link again |
| Others' trains arrived during a slow train, so the next seemed to gain nothing | a gigabit downlink at a 25th | Double what arrived, not what was asked for |
| A search after each fall undid what blocks had learnt about a shared uplink | `shared-links` late in every block | A routine search may only double an estimate |
| Then a proposer kept the low estimate that it had as a relay | two blocks of 20 took over 5 s; p99 5.74 s, then 1.99 | Before its turn, it goes back to its last searches |
| Beside TCP, yielding looked like a slower link, again and again | a block was not delivered in its slot | Lower only on overload. Recognise another flow's queue |
| At 3 Mbit/s a train has few packets, and its own full queue passed for TCP's | 2.4 times the truth; 6.7 s, then 1.56 | A standing queue bears out heavy loss |
| Attackers that send decoys were most of the paths heard | downlinks at a 300th | Only picked helpers and useful suppliers have a say, and a bad record ends it |

In `real-links` the median estimate is within 0.3% of the truth. Links behind a deep policer are believed too fast.

## Blocks that come before the searches have ended

Simulated, on three seeds or fewer. *Port speed* is 80 validators with 16 MB blocks, queues of 20 ms, 12 s of warm-up, and 4 to 10 times
their true rates in the roster. *Modest* is 200 validators that declare half.

| what went wrong | figure | the change |
|---|---|---|
| A proposer spent its whole allowance into its own queue before two readings had come | port speed: 12 s or never, then 1.79 s | With only a hint, open at two blocks a second and trust one reading. Use each train's result at once, and begin at a sixteenth of the hint |
| First searches began as late as 9 s after the start, and went on between blocks | modest: a download of 1.69 blocks, then 1.25; port speed 1.67 s | Begin within 3 s. Blocks take the place of the second search |
| Searching sooner, and nothing else | port speed still 12 s or never | Not enough alone |
| One reading was trusted however small: four packets, one of them lost, just after a restart | an uplink at a 23rd, and a fetch that took over 12 s | It takes 100 packets |
| One period with 32% loss undid a whole search that had not filled the link | an uplink at a 37th; a block took 2.6 s | One reading cannot go far below what the link has carried |
| A true hint was tested as hard as no hint | 48 validators with 6 s of warm-up: the busiest uplink 2.15 times the median, then 1.47 | One train bears out a hint, as it does a remembered rate |

## Readings during blocks

Simulated, with `swell sim scenarios/NAME.toml --blocks B --seed N`. Figures are the range of p99 over the seeds.

**Liars that attract the load** (`attacks/false-loss`). Fast attackers became most of a node's busy paths, so they
were most of its witnesses, and blocks took 3.2 to 5.0 s. But a full link spares no path, so a few good paths
disprove any number of bad ones. A witness must now have a record within 0.4 of the second best, and blocks take
1.94 to 2.07 s (4 seeds of 2 blocks). The rule only narrows who can show the link to be full. Raising an estimate still needs
the median. Two other ways were not built: a drawn sample says nothing while its members are idle, and
a fall that waits for an idle train comes a block too late for a link that has really halved.

**A proposer beside TCP** (`links/beside-tcp`, 18 blocks of such proposers over 6 seeds). A shared queue serves each
flow by what it offers. The proposer yielded to the queue, and the queue forbade its estimate to rise.

| the proposer | blocks | what else |
|---|--:|---|
| yields | 2.37 to 4.54 s | |
| presses at 1.2 times, but its estimate cannot rise | 2.36 to 4.27 s | a low estimate stays low |
| presses at 1.12 times, and can rise | 2.30 to 4.43 s | |
| presses at 1.2 times on any queue of 50 ms | 2.30 to 3.16 s | `brief-storm` 2.01 s: it pressed against its own error of 6% |
| presses at 1.2 times on a queue that jumps by 30 ms | 2.30 to 2.92 s | `brief-storm` 1.96 to 1.99 s. TCP keeps 59 to 74% of that slot |

Those figures are from before searches began sooner, and the last row did not hold: it became 2.32 to 3.98 s, with 7 of 18 blocks over 3 s.
The search before the turn often misses the rival and lowers the estimate. Going back to the earlier searches as pressing begins
left 6 of 18, and was dropped. On real processes (`bench/share-with-tcp.py scenarios/brief.toml --blocks 4`, on a saturated host), TCP on a
relay's own host keeps only 6 to 8% of the uplink during a block, against a goal of 10%. A neighbour's keeps 38% or more, and a download 23%.

A search that a block cut short also left a lower bound as the estimate, once a fifth of the link, and that block missed its slot.
An unfinished search now lowers a measured estimate only when a confirming train is full.

**A downlink that fell to 3.1 Mbit/s** (`shifting-links`, seed 0) fell behind for good. The first guess was a wrong estimate, but
that was right within half a second. A moved lane gets twice its grant, which on a full downlink made the other lanes lag and move in
turn, 30 times a block, each with a handshake and duplicates. A slot has only 17% to spare at that rate. A merely slow lane now stays while the
downlink is full. About ten moves a block remain. Every block now arrives, but the backlog still creeps up: one pair of 4,980
takes 8.1 s against 6.7 s, which breaks the scenario's limit.

**Shared uplinks** (`shared-links`, 7 seeds of the first 2 blocks). Pressing does not help: 2.01 to 2.65 s with it and without.
Over 20 blocks it is 1.88 to 2.21 s (4 seeds). In the run examined the first block took 2.5 s and those after the second under 1.8 s.

## What is not solved

- **Liars that are all of a relay's busy paths but one** can still talk its uplink down. In `attacks/false-loss` the worst
  of 93 uplinks is believed at half its rate. Small lies need several readings to open the gap, and work until then.
- **A node that joins where blocks never pause** (one every 400 ms) never searches. It keeps up, since blocks raise its estimate to
  what they need and lower it if they fill the link. But a link that they do not fill stays at a lower bound, or at its hint.
- **A slow node that restarts as the only holder of an old block** searches while it serves that block, since only live blocks hold
  trains back. With a wrong hint it settled at a quarter of its 2.3 Mbit/s, and fetches took 15 s.
- **A few downlinks are believed 1.6 times too fast,** which is the gain meant for a link shared with TCP.
- **Acknowledging packets that never came** is resisted only by the median. Nothing proves receipt.
- **Beside a greedy TCP flow** a search is noisy, and a relay may keep an estimate of a seventh of its uplink.
- **The first block behind a shared uplink** is late for a sixth of the validators. One node's trains cannot see what 20 do at once.
- **The first searches** cost each node about a second of its link in each direction, and several behind a deep policer.
  That is outside the budget of 1%.

## Reordering is not loss

In seed 6585 a downlink of 351 Mbit/s was believed at 1, for good. Jitter of 8 ms reordered a third of each train, and the receiver counted every gap as a loss.
So every train seemed to fill the link, and the next was slower. A late packet now takes its loss back. [The closed loop](estimator-closed-loop.md) had met the same thing.
