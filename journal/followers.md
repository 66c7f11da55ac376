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
fast, since overfilling one's own downlink costs only the upstreams' bytes. It falls for their sake, and for a sender of rubbish.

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

Real, on a saturated machine: `swell testnet scenarios/followers/tiers.toml --blocks 5`, with 24 validators and two tiers of 12 followers. The followers' p99 was 2.29 s,
where the simulator gives 2.21. With six upstreams lying, three followers hostile and three killed, every timed block came, and 2 of 96 took over 3 s (3.6 at most).

## What is left

- **The proposer is a poor upstream.** Its cap leaves about 0.2 B for followers. One whose only good upstream was the proposer took 6.3 to 8.7 s.
  If validators are out of reach, the block is kept for them for 30 s. That breaks the checker's F2 in 3 of 225 drawn scenarios, and we prefer it so.
- In a storm, with 250 of each, followers' p99 is 3.65 s.
- **A sole good upstream must carry the whole block**, after its own verdict. Two such followers behind 12.5 Mbps take 4.5 s.
- A follower downloads 1.33 B. A tenth is headers and proofs, and the rest is on its way when the Stop leaves.
- The first chunk comes a round trip after the header. With short slots that is most of a block's time.
- Small probes slip through a policer, so a follower behind one still sends a hostile follower two to four times what gets through.
