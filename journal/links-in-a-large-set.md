# The links of a large set

`scale/four-thousand` allows a slowest pair of 1.0 s and 400 links. The last release had 8.3 s and 1,200. All figures are simulated.

| code | validators | slowest pair, s | the most links | nodes over 400 |
|---|--:|--:|--:|--:|
| before | 1,200 | 0.52 | 685 | 2 |
| [credits](the-cap-as-credit.md), and 64 visits a second to a hub while no block is live | 4,000 | 0.63 | 1,673 | 73 |
| 24 visits a second whatever blocks come later, and one contact on trial in each lane | 4,000 | 2.58 | 459 | 13 |
| paced receipts, later dials for a late lane, one contact for a flood in the first 10 s, and a smaller sample above 360 links | 4,000 | 0.59 | 413 | 2 |
| no trials above 200 links outside the lane, and a smaller sample above 340 | 4,000 | **0.57** | **391** | 0 |

The last three rows are one run each of seed 0, and the rules were chosen by looking at that seed. Each run costs 18 minutes of a core or more, so the changes of a row were not measured alone.
None of them enforced 400. [A limit](#a-limit-where-links-peak) came later.

## Who has the links

**Hubs.** Every starting node dials a sample and its keepers, both drawn by stake. With Zipf stakes nearly all draw the richest validator: among 1,200, it had 416 new links in the first second. Nodes also kept three keepers linked for good, and now prefer keepers that are no hubs.

We rejected a limit at the hub itself. Refusing after the handshake costs it as much as accepting, and refusing before it would let attackers shut honest nodes out. So the visitors take turns.

The first rule ended when a block was live. The richest validator then had 1,673 links, probably because all who still waited for it came together with the first block. A node now decides in its first 3 s whether the chain was running.
That does not spread the visits after a partition heals, or when all nodes are supplied at once.

**Ordinary validators** had up to 463 links, and 296 on average. A core member of a lane of 125 needs about 250. We put most of the rest down to contacts on trial: four in each of 31 lanes, each kept for 8 s, and as many from others.
That is by arithmetic, and was not traced. With 32 lanes a node now tries one at a time, for 2 s.

A core member links to its whole lane, which is a 32nd of the set. So 10,000 validators need about 440 links, whatever these rules do.

## What a count of each second showed

We counted each node's links by who had dialled them, and by their age. A core member has 128 mates, dials 60 others, and is dialled by 60, or by up to 120 if it is fast and central.
Hubs were no longer at the top. Three things came on top of that. The rules for them apply only beyond 16 lanes, which is about 1,100 validators.

| when | links | cause | rule |
|---|--:|---|---|
| 5 to 13 s after the start | 115 | A slow member has taken subscribers by its first guess at its link. The count, three and one in each lane, is that of a flood's contacts and a trial | one contact for a flood in the first 10 s; no trials at a node with many links |
| before a turn | 93 | the sample: three in each lane | two, if three would make too many |
| during a block | 55 | a lane of seven chunks is late for everybody, and all dial two of its members | ask the known contacts twice first |

Attackers can raise a node's count by dialling it. So the count costs the sample only one draw, and never affects the contacts that are kept in a flood.

## The proposer was late for the next blocks

The slowest pairs were all one validator: the first block's proposer, on the slowest link, with 2.58, 1.55 and 0.81 s for the next three. Every proposer received about 9 MB in 6 s, and other nodes under 2.

**Wrong guess:** that everybody dialled it. It was receipts. There are 0.8 MB of them, and 32 collectors sent all at once. That is near the limit on all peers' messages, and repeats count towards that limit too.
A probe repeats every message that is unacknowledged, so the excess probably kept itself going. We traced only the run with the fix.

A collector now has four messages under way, richest signers first, and the proposer waits for half a lane before it asks others. That validator then had the next blocks in 0.49 and 0.44 s.
It still receives each message nearly four times, probably because its credit holds back acknowledgements. Collectors also go on after the certificate, since no message stops them.

A model with 32 lanes and 400 validators did not show this: the cost grows with the set.

## On fresh seeds

**The bound of 400 was missed.** With seed 52011, three nodes had 442, 409 and 408 links. They were the proposers of the slots 12 to 16 s after the start, so they drew their samples while the start's trials were at their peak.

**One certificate among 10,000 validators took 6.98 s** (seed 52010), and the other two were in time. That proposer had sent 2.39 blocks, so its credit was spent.

## A limit where links peak

A node with 350 to 390 links had 200 to 290 contacts, up to 95 new links and up to 56 subscribers. Up to 120 were idle: peers kept them as standbys or former providers.
Links peak in the first seconds, before a turn, and as a proposer's cap ends while its sample still lingers.

At those times a new link now displaces a random idle one, once a node has more than a lane, a sample and 140 links, or 360 if that is more. If none is idle, a newcomer goes, unless the node's block is out.
The displaced peer does not count that as a failure, or it would leave this node out of its samples.

| the limit binds | seed | the most links | slowest pair, s |
|---|--:|--:|--:|
| never | 52011 | 442 | 0.59 |
| before a turn | 52011 | 389 | 0.59 |
| also for 20 s after the start, and until the sample lapses | 62001; 62002 | 362; 361 | 0.60; 0.63 |

We rejected a limit that always binds, by reasoning alone. Attackers could dial every honest node to its limit and never close a link themselves, so in time they would be everybody's standby.
Subscribers are never displaced either. So the limit holds among honest nodes, and attackers can pass it.
Where turns come without warning, every node keeps a sample, and a core member has more links than the limit. There it only stops a proposer's count from growing.

## Collectors behind the upkeep

A capped proposer sends control first to the peers that it has sent least. A collector is usually an entry and a monitor, so it came last, behind the acknowledgements for hundreds of links.
Those alone can take all that a spent credit releases. So the request to collect left late, and paced collectors then waited for acknowledgements until the cap ended.

We reproduced that with 1,200 validators in four minutes of a core. The model had one receipt to a message, released 13 kB/s instead of 31, and gave back no unused allowance.

| | three certificates, s |
|---|---|
| before | 7.12, 6.48, 6.70 |
| a collector's count is forgotten when it is first asked, and falls by 32 bytes for each new receipt | 3.03, 2.76, 3.05 |

With that change `ten-thousand` had its three certificates after 3.03, 3.05 and 3.33 s on seed 52010, where the second proposer again sent 2.39 blocks.
The cause is read from the code and from this result; the two halves were not measured alone. The credit pays for every byte as before. A lying collector gains its place once, and keeps it only by bringing receipts.

[Cheaper simulations](cheaper-simulations.md) has what these runs cost.
