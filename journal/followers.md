# Followers

**The problem.** A chain has many more full nodes than validators. Ours could get blocks only as roster entries with no stake, and so
were dealt into lanes, trusted as relays, and believed when they answered Sync. A follower must get every block, survive all but one
of its upstreams, and cost validators nothing that they need.

## What we chose

**A second engine, and one part that serves it.** Nothing was added to lanes, feeds or fetchers. The engine leaves headers, verdicts and
the disk to a swarm with no peers, so the node, its API and the lab needed next to no change.

**Stripes, and no failure detector.** Each upstream sends its own stripe as it comes. Once it has the whole block it goes on into the others,
from the far end, and it stops at k chunks. A stripe is a quarter of 2k chunks, so any two of four upstreams finish with no duplicate, and one
finishes alone. There is no timer to tune and no blame for a liar to steer.

These lost on paper, and were not built:

| option | why not |
|---|---|
| A mode of the swarm, in which a follower subscribes to lanes | It needs a provider in each of 16 lanes, and every vote would need a check for who is asking. |
| Asking by name, as for old blocks | Chunks cannot be named before the upstream has them, and a fetch must decide who has failed. |
| A standing subscription to a stripe | It saves one round trip. But pieces then overtake a header that the follower cannot judge yet, and a dead upstream keeps its stripe. |
| Passing on blobs and recipes | Followers would need caches, limits and More. They get k chunks of every block, so they gain nothing from items. |

## The grant

A follower does not measure its link. It steers each upstream's grant by that path's delay, so a liar's stamps change only its own.
Simulated, 100 followers of 100 validators, three seeds of four blocks:

| the grant falls | followers' p99 | a validator's upload |
|---|--:|--:|
| in every period of 60 ms that shows a queue | 2.33 to 2.67 s | 2.64 B |
| **once in 300 ms** | 2.24 to 2.31 s | 2.68 B |
| the same, with thresholds 20 ms higher | 2.22 to 2.33 s | 2.69 B |
| never | 2.25 to 2.38 s | 2.82 B |

The first rule cut five times before its first cut could show, and slow followers then left their links idle. Never falling is nearly as
fast, since overfilling one's own downlink costs only the upstreams' bytes. We let it fall for their sake.

**That was a mistake.** A hostile follower keeps a queue in front of its upstream's uplink. The honest one beside it took that for its own, fell to its least grant, and left it the rest.
The test's one seed hid this. Here is the slowest block behind a queue of 900 ms, on eight seeds:

| the grant falls | s |
|---|---|
| with delay or loss | 1.3 to 4.3, and once never |
| the same, with the upstream aiming at a shorter queue | 1.3 to 4.3, and once never |
| with delay, to half of its best at most | 1.5 to 3.6 |
| **with loss alone; delay only stops its growth** | 1.3 to 1.8 |

Without liars the times are the same. A follower downloads 1% more, or 3 to 12% behind queues of 900 ms.

## What we got wrong

All these showed only when faults were mixed, after the plain scenarios had passed.

- **We thought that a follower need not know its uplink**, since its own followers' grants would do. On real processes, one hostile follower
  made three honest ones send 1 Gbps into 30 to 60 Mbps, and a follower of those three got no block at all. A follower now goes by what most of its
  upstreams say of its packets.
- **A lost proof went again with one of its chunks**, to save sending the rest twice. But the feed could reach k with other chunks first, and
  end. Behind a policer a follower then held k chunks that it could not check. A lost proof now counts as the loss of its group.
- **A follower did not pass on a Find** for an unknown root, for fear of rings. Adding followers to 80 of the search's scenarios showed
  a second tier that never got a block. It is passed on now, and a root rests after each search, which ends a ring.
- **Two waits had no end.** In 140 more of those scenarios, an upstream whose clock leapt dropped a request that was never repeated, and a
  proposer kept back for ever a block that could not be certified.
- **The checker** demanded a block that only a proposer had held, in memory, before it was killed.

## What it gives

Simulated: `swell sim scenarios/followers.toml --blocks 3 --seed 9101`, with 1,000 followers of 1,000 validators. The validators' draws are the same in each row.

| | validators' p99 | followers' p50, p99, worst | a validator's upload |
|---|--:|--:|--:|
| no followers | 1.660 s | | 1.28 B |
| honest followers | 1.674 s | 1.77, 2.35, 2.67 s | 2.73 B |
| all hostile (`followers/hostile`) | 1.690 s | | 10.3 B |

Seed 9301 gave 1.646, 1.646 and 1.666 s, and 2.36 s for followers. With 250 of each, hostile followers cost 0.6 to 1.2% on four seeds, and with 100 they
cost 1.4% over 15 blocks. Blocks of items sent ahead, whose blobs share the scavenger with them, took 0.28 to 0.29 s either way.

At `566fcd3`, with two blocks, validators' p99 was 1.632 s alone, 1.620 s with honest followers and 1.650 s with hostile ones. The followers' was 2.45 s.

Real, on a saturated machine: `swell testnet scenarios/followers/tiers.toml --blocks 5`, with 24 validators and two tiers of 12 followers. The followers' p99 was 2.29 s,
where the simulator gives 2.21. With six upstreams lying, three followers hostile and three killed, every timed block came, and 2 of 96 took over 3 s (3.6 at most).

## The proposer as the only upstream

It broke F2 in 3 of 225 drawn scenarios. A follower had to wait for the block's next allowance, share it with all the others, and stand back for
30 s if the block could not be certified. But promise 4 is about the first 6 s alone, so [the allowance now ends with the cap](the-upload-cap.md#when-the-cap-ends).
Six seconds remain, and nothing that keeps the promise can remove them: a fast proposer has sent 2.2 of its 2.4 B before it hears that any arrived.
Such a follower took 6.36 s on real processes. A slow proposer has about 1.2 B left, which serves one follower at once.

A follower also gives the proposer no stripe now, so the other upstreams send all that it needs as that comes.

## In a storm

Simulated: 100 followers of 100 validators on scaled links, 30% of those killed, 5% loss, four seeds of three blocks. We guessed that dead upstreams kept their
stripes. They did not. All the slow followers had one live upstream of 12.5 Mbps, which gave them no more than it gave to three others that had a choice.

| an upstream's turns | followers' p99 | worst |
|---|--:|--:|
| equal | 3.76 to 4.21 s | 4.61 s |
| longer for a follower's own stripe than for the others | 3.77 to 4.12 | 4.58 |
| in proportion to the stripe | 3.62 to 3.88 | 4.47 |
| in proportion to its square | 3.24 to 3.49 | 3.74 |
| one with no other upstream goes first, once for each block | 3.11 to 3.44 | 4.00 |
| **that, and no stripe for the proposer** | 3.09 to 3.37 | 3.50 |
| equal, with six upstreams | 2.80 to 3.16 | 3.51 |

Validators' p99 was 1.66 to 1.71 s in every row. Weights would give a follower that lies about its stripe sixteen times an honest one's share, for ever. Going first is
worth one block to it, and reconnecting does not renew that.

**What bounds it.** Of followers with four upstreams, 7.6% have only one left, and a quarter of those are the slowest. That upstream is busy with validators until about 1.5 s, and its
spare uplink then needs 1.6 s for the block. So the p99 cannot be much under 3.1 s while validators come first. The remedy is to name more upstreams.
Upstreams that take a stripe and withhold it have the same bound, and a follower that learnt from the last block whom to trust would only teach them to alternate.

## What a second reader found

The search now draws followers, from seed 7,000,000 on, and the swarm's fuzzer has them at both ends. Those, and a chain tried by hand on real processes, found:

| by | what | now |
|---|---|---|
| the search, 2 seeds in 3,000 | A follower was reading a block from its disk when the same bytes came in a new slot. The verdict went to the new slot, and the root never answered again. | it goes to both |
| the fuzzer | A hostile follower could ask for any root, and a hostile upstream announce it under a stand-in. Together they could put 4,096 blocks on the disk of the follower between them. | such searches stop at half of the room for supplied blocks |
| by hand | A follower that had been away for longer than the retention was stuck, as validators once were. No chain heard what it wanted. | its upstreams' chains do, within that same room |
| by hand | A follower on another roster stayed ready. | upstreams send their fingerprints, and all of them together can outvote it |

## What is left

- **A sole good upstream must carry the whole block**, and behind liars only after its own verdict. Two such followers behind 12.5 Mbps take 4.5 s.
- A follower downloads 1.33 B. A tenth is headers and proofs, and the rest is on its way when the Stop leaves. With four upstreams, a block that crosses a link
  within a round trip costs it 3.2 B (real, 300 kB).
- The first chunk comes a round trip after the header. With short slots that is most of a block's time.
- Small probes slip through a policer, so a follower behind one still sends a hostile follower two to four times what gets through.
