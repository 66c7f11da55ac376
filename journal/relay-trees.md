# Relay trees for followers

## The problem

A follower asked its named upstreams for each block. So it crossed the distance to them three times: 0.35 s from Tokyo to Frankfurt, where light takes 0.11.
A crowd that named the same three validators got nothing, while its own uplinks were idle. One whose upstreams stopped got nothing more.

## What was built

Followers have standing subscriptions to 16 stripes, and those that can be dialled relay one. [The protocol](../docs/protocol.md#12-followers) has the rules.
Push, the trees and repair were built and measured together, so most of them have no figure of their own. `a-far-follower` has no relay on its path, and shows push alone.

Simulated, with p99 in seconds. The download is a multiple of the block. The limits are those of each file in `scenarios/crowds`, and the figures before are of 9ef0a9f2.

| scenario | count | seed | validators | followers | before | download | busiest validator's upload |
|---|--:|--:|--:|--:|--:|--:|--:|
| `a-far-follower` | 4 | 71 | 0.038 | 0.132 | 0.35 | 1.53 | 2.1 |
| `a-crowd-and-short-slots` | 80 | 71 | 0.244 | 0.276 | | 1.61 | 5.0 |
| `a-crowd-at-three-doors` | 100 | 71 | 0.254 | 0.288 | never | 1.46 | 5.0 |
| `a-crowd-loses-a-provider` | 200 | 71 | 0.258 | 0.676; the slowest 0.93 | | 1.34 | 6.7 |
| `a-crowd-and-full-blocks` | 240 | 3 | 1.632 | 1.882 | | 1.34 | 4.1 |
| `a-thousand-followers` | 1,000 | 1 | 0.286 | 0.320 | | 1.41 | 5.2 |

Each row is one run. The last two are of the code before promises were trimmed and drips counted as misses. Earlier builds gave followers 0.25, 0.31 and 0.71 in the second to fourth rows, on seeds 1 and 2.
The validators' figures are within the range that each file gives for validators alone, but for 0.004 s with short slots and 0.006 s beside the 1,000. They were not compared on paired seeds.

On real processes, 32 followers on 100 Mbps that name the same four validators had a block of 4 MB after 1.5 to 2.2 s, on a host with a load of 100 on 32 cores. Before, it was 4.4 s.

## Decisions

**Seats have a price, and not only a limit.** The plan gave a relay 16 seats for each 100 Mbps. But the right number depends on the block's length, and trees form while no block flows.
So an offer says how long the source needs for one seat, and a tap's cost is the delays along its path plus the longest queue on it. That spreads children by uplink at any scale.
Relays are served first and see only each other in the queue, so they rise to the top. Adding the queues along a path would load validators twice as much as relays, by reasoning; it was not run.

**A source says what it pushes.** `Pushing` comes before each header. Otherwise a follower must guess which subscription the source had when the block came, and whether its feeds were full.

**Repair names a count and what is held, and not chunks.** A source that has only the disk's k chunks could not serve named ones.

**Referrals are not signed.** Keys are free, so a liar can sign any address. What protects a third party is that an honest source names only the address of a finished handshake, and that dials are rationed for each host.
A signature would add 64 bytes and a check to each referral. The cost is that a relay is found only at the address from which it dials.

**Another child dials back.** A NAT would pass a dial from the source that its node has just dialled.

**Strangers do not stand in for upstreams.** Custody's view decides *missing* and lists, so only named upstreams give it. A follower that none has a place for gets live blocks, and is not ready. [Bulletins](bulletins.md) have since lifted that limit.

**Deputies stay,** for networks that are not public. A validator there admits no key that it has not been told of, so a referral alone would be refused.

## What went wrong on the way

| tried | seen | now |
|---|---|---|
| a relay measures its uplink with trains to all sources | 100 Mbps of padding met a block on validators' downlinks of 10 to 40 Mbps. Their p99 went from 1.28 to 1.60 s, and one missed its deadline | trains go only to four or more relays; until then the old guess from probes |
| every first part is rounded up | 6 chunks for 5.2 at 100 kB: a margin of 33% | the margin is dealt among the stripes, 17% there |
| each answer to WatchRoot repeats the request | it reset the feed, renewed the promise, and moved a block whose slot had passed behind all later ones. `M24` took 9.5 s and broke F2 | a repeat is no new promise, and a block is served as live for 10 s: 4.7 s, against 5.4 before the trees |
| a second source is asked for all that a late one owes | both sent until the Stop came. `a-short-cut-at-half-load` got 250 chunks for 214, and took 4.07 s | no margin behind a backlog: 3.92 s. The first promise is trimmed too: 3.00 s, against 3.65 before the trees. On seed 3 it is 4.44, against 3.83 |
| a cost of 10 ms for each further stripe at one validator | one of four upstreams had 8 stripes, and another 1 | 5 ms times the square |
| any chunk counts as service | by reading: a source could keep its stripe with one chunk of each block | a quarter of its share |

The crowd with short slots first showed a download of 3.3, while a traced follower took 1.65. The lab charged the last block that had a sample with its whole window, in which 40 more blocks came.
That block is now left out. It had raised every mean of a run with a short tail, the validators' too.

## Not built, or not measured

- Relays kept on disk, and asking followers first for old blocks.
- In a network of a few dozen, a follower may have dialled all the others before a dial back reaches it. It then stays a leaf for five minutes or more.
- A relay never changes its stripe. Advice at the start balances them, and a stripe with no relay is made up for by others.
- 10,000 followers, 200 real processes, CPU and memory at 10 MB/s, and the comparison with gossipsub. The 1,000 took the simulator six minutes on five busy cores.
