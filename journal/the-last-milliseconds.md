# The last milliseconds

`brief-storm` has the least room of all the scenarios: its must is 2.0 s, and it took 1.97 to 2.01. We also ran every scenario without
attackers on fresh seeds, after a day of large changes that had not been run together. This is what we found. Figures are simulated unless
they say otherwise, and differences are on paired seeds with 95% intervals.

## Where `brief-storm`'s time goes

From the traces of one proposer and one receiver. Every uplink is full for the whole block, so no node can make up for a stall.

| | ms |
|---|--:|
| k chunks and their proofs leave the proposer, with 5% sent twice | 1,838 |
| its 70 headers, and proofs of groups that are only half used | 27 |
| three hops with no backlog | 35 |
| backlogs at the relays, the median receiver | 45 |
| rebuilding and hand-over | 6 |
| the unluckiest receivers, and a proposer that loses 100 packets instead of 80 | 30 |

So the aim of 1.90 s is what a network with no backlog and no bad luck would take. We tried halving the pacer's queue, aiming at a shorter queue in the
router, three weights in the choice of entries, larger grants, and probing later for a seed that is not acknowledged. None moved the median by more than 8 ms, and the first two give up
insurance that real processes need.

We later looked for 40 ms more, packet by packet, and did not find them. This is all that is not a chunk, on one block's uplinks.

| ms of the uplink | the proposer | a relay |
|---|--:|--:|
| proofs | 66, of which 16 are second copies or for groups that are hardly begun | 59 |
| headers | 13 | 1 |
| probes: as it begins, of the dead, and after a lost packet | 14 | 6 |
| acknowledgements and reports | 0 | 13 |

The relays' uplinks are 97% full, so half of what the proposer saves comes back as backlog. A chunk takes 50 ms from the proposer's wire to the median receiver at first, and 75 at the end.
Each hop has the pacer's queue, and about 8 ms in front of a downlink that is 90% full. On ten paired seeds:

| | p50 | p99 |
|---|--:|--:|
| probes of silent links back off, and a seed's lost acknowledgement waits for the next seed | −6 ± 5 | −1 ± 5 |
| and a pacer's queue of 4 ms instead of 12 | −13 ± 3 | −12 ± 4 |
| [the backlog in an entry's cost](the-time-to-copy.md), on eight seeds | −2 ± 7 | +1 ± 9 |

We kept neither of the first two. Hashes of 20 bytes would save 22 ms, but a proposer could then find two chunks with one hash in 2^80 steps, and split the verdict.

## The blocks that broke the must

The usual block was in time. About one in fifty was not, and that is enough for a p99. Listing each late block with its proposer's counters showed two kinds.

**The proposer competed with itself** (2.06 to 2.11 s for everybody). A block whose first five pieces meet a queue takes it for TCP's, and sends 1.5 times as fast.
An acknowledgement that reported only a loss had no time of sending, so it sorted before the true first pieces, with the queue that our own opening burst had made.
The meter threw the same reports away, and so undercounted loss. They now count as loss and as nothing else.

**A measured rate was raised by 9%** (2.02 s), at one node in about 140. A short train may be believed up to 1.1 times what the median path says, and a rate is overturned
by 1.1 times. So lucky reference paths always ended on that edge, and half of the time beyond it. The first bound is now 1.05.

With both mended, the worst of 80 blocks took 2.006 s, for one receiver.

## A lost proof idles a relay

A relay that lacks a proof can forward nothing for the 100 ms that it takes to get it again. Large blocks already sent proofs ahead, by whole groups, and we had
thought that small ones could not afford it. They can afford a third of a group, which is what the same rule gives if it is not rounded down.

| proofs ahead by | `brief-storm`, p50 | `scaled-storm`, p99 | `scaled`, p99 |
|---|--:|--:|--:|
| **11 chunks** | −9 ± 10 | −7 ± 8 | −5 ± 7 |
| 22 chunks | −3 ± 6 | | |

**Wrong guess:** that this was most of the 45 ms of backlog.

## A fast node's trains met slow nodes' blocks

`faults/hotspots` broke its promise in two seeds of four, with a first block of up to 2.3 s. Trains gave way only to a block that was long *for the node that sent them*.
For a validator twenty times as fast as the rest it was short, so that node went on probing, and filled its helpers' downlinks with 0.6 blocks of padding.
Trains now also give way to a block that takes the slowest validators over 400 ms. The first block of six seeds then took 1.68 to 1.76 s.

## Lanes moved for nothing

In `faults/late-block-overlap` a slow receiver moved six of its eight lanes, and each move fetched again what was on the way. Lanes are judged against the fastest, and the fastest
was its own, whose members have larger grants. Counting our own lane at half gained 58 ± 21 ms for the second block, over six seeds.
Leaving out of the request what the old source had on the way gained 33 ± 33. We dropped that, since a new source now has to outrun the old one on the same chunks.

## Ten thousand validators

`ten-thousand` had not been run since the first release, which took 1.72 s. **That was our mistake: it had become slower, and we found out last.** A run of one block costs 45 minutes of a core, so we have
only these, all with seed 9104 and the slowest proposer.

| code | entries drawn in each lane | p99 | lanes moved, a node | links, median | download |
|---|--:|--:|--:|--:|--:|
| `2a414f2` | 3 | 2.19 | 10.6 | 229 | 1.50 |
| `a06a2e4` | 7 | 1.98 | 2.2 | 194 | 1.33 |
| `a6331f6` | 12 | 2.09 | | | 1.35 |
| `a6331f6`, as it stands | 7 | **2.07** | | | 1.35 |

A lane's entries together copy N / L² blocks to their mates: 3.9 at 1,000 validators and 9.8 at 10,000, less the dead. The sample was 112 whatever the size, and providers, which used to be entries too, are now mostly
outside the core. So three entries had over two blocks each to copy. The sample now grows so that each has 1.4 at most, which changes nothing below 4,000 validators.

The rows differ in other code too, so they do not prove that, and twelve entries are no better than seven. The second and last rows differ by 90 ms with the same sample. We suspect `09b60a2`, which doubts an
entry from its first unconfirmed seed, since copying is slow here, but have not tested that. Nodes also have about twice the links that they had in the first release, and their control messages are often held back
for want of budget. [The cause was neither](the-time-to-copy.md): seeds queued at slow entries.

## What still misses

The [overlap](one-scheduler.md#the-receiver-reserves-its-downlink) and [catching up](catching-up.md#clients-before-custody) have since been mended.

- **`faults/late-block-overlap`** breaks the promise of 2 s, as it must: the second block's bytes cannot cross 80 Mbit/s links in under 2.11 s. Its own must is 2.5 s, and six seeds gave 2.49 on average and
  2.58 at worst. That receiver was in Sydney, and its downlink was full from 0.2 s on. It spent 110 ms on chunks of the first block that were already on the way when it said Stop.
- **`faults/fastest-lost`** is late in one seed of 32, and 5 of the 32 blocks that meet the crash take 2.0 to 2.15 s. A far receiver needs a round trip each to find its providers dead, to ask others, and to get
  their chunks. Trying the best contact without asking first gained nothing (−3 ± 28 ms, 32 seeds; +15 ± 71 in a scaled `tidewater-crash`), so we left it out.
  We later tried five tunings on 24 seeds: less grace, a larger grant on trial, a stricter test of lagging, earlier probes and shorter bursts. The block took 1.92 to 1.97 s on average against 1.94, and the worst seed broke P2a in each.
  There one receiver had lost every provider, the proposer had 12.5 Mbps and had given 6% of the block to dead entries, and nobody was known to be dead for 0.7 s or more, so lanes kept shares that their survivors could not carry.
- **Catching up** misses its bound of 1.5 floors and a second at one node in some seeds, by up to 0.45 s. In `faults/catch-up`, two seeds of five, that node had proposed in the four slots before it lost its disk.
  It cannot know when it published, so it [restarts under the cap](catching-up.md), and for 6 s can afford only seven handshakes a second.
- **`five-regions`**: the proposer sends 2.42 to 2.47 times its block of 746 kB. That keeps promise 4, which allows a small block 256 kB more. Seeds are 2.11, proofs 0.09, headers 0.045,
  and the rest is receipts' acknowledgements and reports of load to 190 links. [Those now go to fewer](the-time-to-copy.md#reports-of-load).

## The simulator's speed

We looked for hot spots, and there are none: in profiles of `scaled-storm`, `fast-rounds` and `tidewater-crash` the largest function has 5 to 8%, and the scheduler under 2%.
