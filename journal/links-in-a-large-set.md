# The links of a large set

`scale/four-thousand` allows a slowest pair of 1.0 s and 400 links. The last release had 8.3 s and 1,200. All figures are simulated.

| code | validators | slowest pair, s | the most links | nodes over 400 |
|---|--:|--:|--:|--:|
| before | 1,200 | 0.52 | 685 | 2 |
| [credits](the-cap-as-credit.md), and 64 visits a second to a hub while no block is live | 4,000 | 0.63 | 1,673 | 73 |
| 24 visits a second whatever blocks come later, and one contact on trial in each lane | 4,000 | not measured | not measured | |

**The last row is the present code, and its run was stopped after 40 minutes of a core.** So the bound of 400 is not shown.

## Who has the links

**Hubs.** Every starting node dials a sample and its keepers, both drawn by stake. With Zipf stakes nearly all draw the richest validator: among 1,200, it had 416 new links in the first second. Nodes also kept three keepers linked for good, and now prefer keepers that are no hubs.

We rejected a limit at the hub itself. Refusing after the handshake costs it as much as accepting, and refusing before it would let attackers shut honest nodes out. So the visitors take turns.

The first rule ended when a block was live. The richest validator then had 1,673 links, probably because all who still waited for it came together with the first block. A node now decides in its first 3 s whether the chain was running.
That does not spread the visits after a partition heals, or when all nodes are supplied at once.

**Ordinary validators** had up to 463 links, and 296 on average. A core member of a lane of 125 needs about 250. We put most of the rest down to contacts on trial: four in each of 31 lanes, each kept for 8 s, and as many from others.
That is by arithmetic, and was not traced. With 32 lanes a node now tries one at a time, for 2 s.

A core member links to its whole lane, which is a 32nd of the set. So 10,000 validators need about 440 links, whatever these rules do.

## What the runs cost

`four-thousand` took 47 minutes of a core and 8 GB. Searches in trees took a fifth of one profile; the likely source is the test for a quorum, which summed over the whole set before it tried the sample, and now tries the sample first.
One block of `ten-thousand` had not ended after 116 minutes of a core and 21 GB.
