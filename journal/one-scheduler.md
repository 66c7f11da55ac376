# One scheduler

## The problem

The next piece was chosen across six files, by three enums that said nearly the same. Eleven files asked whether the network was
*quiet*, and waited for a pause between blocks. Real links have no such pause. We knew from three cases, all simulated:

- Small blocks 250 ms apart slowed a 16 MB block from 1.6 to 2.3 s. The current slot's block went first, whatever it was.
- A node that served old blocks filled its router's queue, and its own block then waited behind that: 2.4 s against 1.4, and 2.7 s at the full size.
- A tiny block of a neighbouring slot, dripped a chunk at a time, paused the current block's repair. We had suspected this, and a test showed it.

## What we chose

`transfers/scheduler.rs` has one order: tier, rank, turn. The receiver's side uses the same function, and `egress` only paces.
Everything below a live block is a scavenger, which needs no pause. `is_quiet` and its timers are gone.

## The order among live blocks

This was the hard part. Three cases pull different ways. A small block should wait for a large one. A late block should be allowed to finish.
And an attacker's block, sent just ahead, should not hold up an honest one. Times are simulated p99s in seconds, of one seed unless said.

| order | 16 MB among small blocks | a late block; the next | honest 2 MB, 0.1 s behind 4 MB |
|---|--:|--:|--:|
| before: the current slot first, but for one that is further along | 2.1 to 2.2 | 1.8; 2.5 | 2.2 to 2.6 |
| as they began, and a block waits 1 s at most | 1.85 to 1.98 | **2.9**; 2.5 | |
| the same with 1.3 s | 1.78 to 1.98 | 1.8; 2.5 to 2.6 | |
| 1.2 s, and a block holds a link through the gaps between its pieces | 1.66 to 1.84 | 1.7; 2.5 | **4.1 to 4.5** |
| and no waiting for a block of 1.25 to 16 times the size (3 seeds) | | | **3.4** |
| and a block that is behind seeks no new sources (4 to 8 seeds) | 1.80 | 1.77; 2.5 | 2.27 |

What we learnt, in that order:

- **A limit on waiting is a cliff.** A late block that is not done by then waits for the whole of the next.
- **Waiting only while the first block has pieces ready is too little.** Behind a slow proposer no provider has a backlog, so small blocks slip
  into the gaps. A slow receiver's link is as fast as that proposer's, and never makes up for them. So each piece now holds the link
  for a multiple of what it takes of the grant. With multiples of 0, 1.5, 2.5 and 4, the worst large block took 1.97, 1.92, 1.84 and 1.77 s; at 4 a small one took 2.06.
- **We guessed that waiting 1.2 s costs 1.2 s.** It cost 2.5. The order holds on each link, and not on the receiver's whole downlink: a provider that has sent
  its share of the honest block goes on with the attacker's. So a block now waits only where the sum is bounded anyway.
- **A block that is behind must not move its lanes.** A new source has nothing of the first block for that peer, and so does not know to wait.

The price: a small block can now be held up by one of 16 times its size. A 250 kB block behind an attacker's 4 MB takes 1.6 s, where it took 0.7.

We have since moved the limit to 1.3 s and the multiple to 2. Over three seeds that changed no overlap by more than 0.08 s.

We did not build an order that the receiver dictates then. It would hold on the whole downlink, but needs a message and a round trip.
[It came later](#the-receiver-reserves-its-downlink), and replaced the holds, the two ratios and the rule for a proposer's own blocks below.

## A proposer's own blocks

A node's own block took no turn, which we had overlooked: it was overdue from the start. So a proposer's small block went in front of its own large one, with all
its parity. With the turn, a network of 40 gained 183 ± 31 ms. But its peers' wait begins only with the first seed, so a small block
right behind the large one then waited twice, and took 2.4 to 2.8 s. It now waits only if the large one is over 0.65 s old.

| 2 MB, then 83 kB from the same proposer | never waiting | always | now |
|---|--:|--:|--:|
| 0.25 s later | 2.46; 0.43 | 2.32; **2.84** | 2.23; 0.46 |
| 0.75 s later | 2.40; 1.49 | | 2.01; 1.51 |

These are one seed of 60 validators. In the first row, "never" and "now" follow the same rule, so their difference is noise.

## The scavenger

At first it sent while all traffic stayed under 90% of the estimate. That cured the busy uplink, but trusts the estimate. It now also backs off by
delay, as LEDBAT does, in both directions. A node that catches up and believes its downlink three times too fast had a p99 of 1.46 to 1.90 s for live blocks, and
now has 1.03 to 1.09; its worst block still takes 2.0 to 2.2 s. The price is that it catches up in 5.7 to 7.9 s, where it took 4.5 to 6.5. Blobs lost nothing:
`ahead` with 250 validators took 0.32 to 0.37 s before and after.

We had it blame itself for any queue while it sent. But trains overfill the uplink on purpose. The search found a sole holder on 2 Mbps that
fell to a tenth of its link after two trains, and kept everybody waiting 4 s longer. It now ignores the second after a train.

## Where it stood

Simulated, on three seeds that we had not used, before the two changes to a proposer's own blocks and to trains. Seconds.

| | measured | beside |
|---|--:|--:|
| `old-blocks-fill-the-uplink`, p99 | 1.37 to 1.44 | 1.35 to 1.42 with no leeches |
| `probe-on-a-busy-uplink`, p99 | 1.16 to 1.20 | 1.15 to 1.20 |
| 16 MB among small blocks, 140 validators | 1.65 to 1.81 | 1.58 to 1.64 alone |
| `never-idle`, the large blocks | 1.76, 1.77, **2.00** | an aim of 1.85 |
| `proposers-serving-history`, one seed of three blocks | 1.64 | 2.0 |
| `late-block-overlap`, the late block | 1.61 to 1.75 | 1.9 |
| and the one behind it | 2.42 to **2.61** | 2.5 |
| `catch-up`, the worst node, in floors beyond 1 s | 1.24 to 1.43 | 1.5; it was 1.37 to 2.17 |
| `catch-up-large`, likewise | 1.10 to 1.49 | 1.5 |

**What bounds the misses.** The slow seed of `never-idle` has a proposer on the slowest link that also has the next slot. More generally the order holds on each link,
and a provider with nothing of the large block for a moment spends its grant on a small one. Where small blocks are a third of a slow downlink, the large one
loses 0.1 to 0.5 s to that. Holding links twice as long, with a longer wait, won back only 39 ± 5 ms, so we left the values alone. The cure is the order that the
receiver dictates. The block behind a late one is bound by the wire: the two take 2.6 s of an 80 Mbps link, the first starts 0.5 s earlier, and the path adds about 0.3.

**Catching up** meets its bound, by little, and got no rule for it. The worst cases are short backlogs on fast links, with floors of about 2 s. A fixed cost
weighs most there: linking, learning headers and finding holders. We did not trace it further.

## The receiver reserves its downlink

**The problem.** A test put a 2 MB block among blocks of 100 kB every 250 ms, on links of 10 to 40 Mbps. It passed [only on its own seed](checking-the-checks.md#items-rounds-and-followers).
We counted the pieces that reached the slowest receiver in each 100 ms. Its link was full throughout, and a third of it went to later blocks. Three things let them in:

- A lane-mate's copies and a bursty lane have gaps that no hold covers, and a grant rises threefold when the link is not full, which shrinks the hold.
- With short slots providers change all the time. A new one has no feed of the large block, and cannot know to wait.
- A feed that had sent its lane's share gave way to later blocks. But the parity after it is what makes up for a slow lane. We had taken it for surplus.

All figures are simulated, in seconds. The first two columns are means of seeds 0 to 11; with blocks of 1 kB around it, the large one takes 1.93.
The last two are `late-block-overlap`, on four seeds.

| | large block | worst small one | seeds that break P2a | late block | the one behind |
|---|--:|--:|--:|--:|--:|
| before | 2.27 | 1.80 | 5 | 1.70 | 2.45 |
| holds 50 times as long, and a wait of 1.75 s | 2.19 | 2.01 | 5 | | |
| senders hold a slow peer's link until its Stop | 2.11 | 2.15 | 3 | | |
| the receiver reserves for the whole of a large block; small ones overdue at 1.6 s | 2.24 | 2.14 | 11 | | |
| only slow receivers do; overdue at 1.9 s | 1.96 | 2.34 | 6 | | |
| any receiver does, once a block has no time to lose | 1.98 | 2.02 | 3 | 1.74 | 2.45 |
| and parity no longer gives way | 1.95 | 1.81 | 0 | 1.63 | 2.46 |
| the same with no reservations | 2.29 | 1.60 | 5 | | |
| **and the reservation moves on 0.7 round trips early** | **1.95** | **1.79** | **0** | **1.69** | **2.37** |
| 0.9 round trips early | 1.95 | 1.78 | 0 | 1.78 | 2.39 |

**What we chose.** One message, Reserve. A block is pressed when its age and its missing bytes leave no room for sharing. So a fast receiver
reserves for the last moments at most, and goes on relaying small blocks, and a slow one reserves from the start. Nothing is sent where blocks are over 4 s apart.

What we learnt:

- **Holding everywhere is as bad as holding nowhere.** The small blocks all became overdue together, just as the large one needed its last chunks.
- **After a block's last chunk, a round trip of its parity is still to come**: 0.25 s for Sydney. That, and not the wire, was most of what the block behind lost.
  Moving the reservation early turns it into useful pieces. It moves back at the next tick if the rest does not come, which a Stop could not.
- **Our first early move made the late block take 3.0 s.** The block behind was pressed first, and so got the link. Now a pressed block queues behind those before it,
  and one that lacks an eighth at most goes first.
- **Waiting and then overtaking is the worst of both.** A block now decides when it begins: it waits if the earlier ones should be through in time, and otherwise not at all.
  That replaced the two ratios of size, which had a cliff between them.

| simulated, mean of 4 to 8 seeds | before | after |
|---|--:|--:|
| 2 MB among blocks of 300 kB every 750 ms | 2.77 | 1.94 |
| an honest 2 MB, 0.1 s behind an attacker's 4 MB (125 validators) | 2.39 | 1.83 |
| behind 2.4 MB, which the ratio let go first | 2.97 | 1.77 |
| 0.4 s behind 2 MB | 2.65 | 2.63 |
| the last, with 2 MB sent ahead of the next slot too | 2.94 | 2.73 |

We also tried the uplink's order with the turn before the rank, and with blocks ahead of their slot behind all ranks. Neither changed the last row, so the order stayed.
That row was 2.92 until we saw that a block lost its reservation at its deadline, which one that has waited passes. It now keeps it while it takes half of the link.

The worst moment for an attacker's block is where nodes disagree on whether to wait, 0.24 s ahead. There the honest block took 3.69 s in one seed. It was overdue, and so watched its lanes, while the
reservation was still the other's: it found every provider withholding, tried twenty others, and got a quarter of its chunks twice. A block in the queue now blames nobody, and the worst of six seeds is 3.01 s.
We then cut the least wait from 1.15 to 1.1 s; at 1.08 s `late-block-overlap` did not change.

We switched off each small rule in turn. Keeping a block pressed once it had been changed nothing, and went. Without the last eighth going first, a block that is 0.12 s later still took 2.83 s in one seed of four, against 1.77.
Without counting a block that waits its turn as coming, the worst small block took 2.07 s against 1.88.

`never-idle` now takes 1.75, 1.72 and 1.66 s, on the seeds that took 1.76, 1.77 and 2.00. With 1,000 validators its large block took 1.64 s (one block).

**The proposer.** After changes elsewhere, two of the test's seeds had seven late pairs where six are allowed. Their large block is bound by its proposer's 10.1 Mbps, and reaches everybody within 60 ms of the deadline.
That proposer also acknowledged and stopped the small blocks that it received, which we put at 2% of its uplink. Tuning only moved the failure between seeds. So it now reserves too, until its first k seeds have gone.
That won 9 ms over 36 seeds, and showed another fault: its own next block waited as long as its peers do, though it has two more hops to go, and was late for all. With 0.2 s less, P2a holds in all 36.

**The price.** Small blocks wait longer at slow receivers, even where they would cost the large one nothing. With blocks of 1 kB the worst of them takes 1.76 s on average, where it took 1.26.

**What is left.** The wait goes by the slowest tenth of downlinks, as peers report them. Liars can lower that, and later blocks then overtake a large one, as they did
before there was any order. And in two of the test's seeds the large block takes 2.0 s alone, since its proposer has 10.1 Mbps, so there is little to spare.
The early move sometimes comes too early, and going back costs a round trip. Over twelve seeds of `late-block-overlap` the worst times are then 1.85 and 2.50 s. With 0.6 round trips they are 1.69 and 2.45 s, but with 0.5, 0.6 or 0.65
the test's tightest seed has eight late pairs where it has five. So that seed passes by little, and 0.7 was kept for its sake.
