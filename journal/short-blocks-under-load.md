# Short blocks under load

## The problem

With [quotas](full-links.md), links stayed 80% full, but 1 MB took 0.40 s where a packet-level model took 0.29, and several scenarios missed their limits.
We logged every piece in the simulator, and followed the last chunks of the slowest 3% of pairs back to the proposer. Means in ms:

| | wait at the proposer | light on three hops | routers' queues | waits at relays, resends and decoding upstream |
|---|--:|--:|--:|--:|
| full-links, before | 137 | 175 | 40 | 31 |
| full-links, after, on another seed | 39 | 151 | 77 | 22 |
| full-links-storm, before | 153 | 163 | 23 | 134 |

- **Seeds waited for acknowledgements.** Their pace fell with the budget that was left, so a proposer in Sydney took 0.3 s for what its uplink sends in 0.03.
- **Entries were drawn by lot,** so many pieces crossed an ocean and came back.
- **A proposer relays nothing of its own block.** Its subscribers, a tenth of all, lacked a lane in every block, and found that out last.

## What we chose

Simulated, worst third's p99 in seconds, on shortened runs with one seed each. Differences under 0.015 are noise. Builds were slow, so **the changes in one row were not timed apart.**

| change | full-links | its storm | short-slots-storm | fast-chain | small-blocks | a fifth withhold |
|---|--:|--:|--:|--:|--:|--:|
| before | 0.424 | 0.526 | 0.738 | 0.560 | 0.252 | 0.556 |
| near entries; an uplink that has just carried blocks is trusted; substitutes; slow downlinks cost more; headers and proofs twice under loss | 0.368 | 0.406 | 0.744 | 0.508 | 0.224 | 0.456 |
| the farthest needed entry first; a probe in flight is no doubt; spare seeds go last; a first block has a quota | 0.334 | | 0.536 | 0.466 | 0.208 | |
| the next block waits for the last one's quota | 0.330 | | | 0.428 | | |
| the nearest fifth may carry a small block | | | | | 0.188 | |

**The limit on entries is what keeps a block from its floor.** Liars may be the nearest, so no third of the entries may waste what the proposer needs to finish.
Up to 128 validators no sample can be unlucky, and the limit can be tight. That lets the best half carry 1 MB, and the best fifth 100 kB. Larger sets keep the old limit.

**Small blocks need no second protocol.** By our arithmetic two hops would not have met 0.19 s: Singapore to Tokyo by way of Frankfurt is 0.193 s with two hops as well. We did not build them.

## What did not help

| | full-links | fast-chain |
|---|---|---|
| grants aim at a queue of 20 ms, not 55 | 0.368 to 0.360 | |
| 30 ms, and hardly any boost | 0.334 to 0.336 | 0.466 to 0.476 |
| a margin of 0.025, not 0.05 | 0.368 to 0.374 | |
| a margin of 0.075 | | 0.448 to 0.436, for 0.02 more download |
| load weighs half as much in choosing a provider | 0.330 to 0.336 | 0.448 to 0.446 |

Tighter grants only moved the wait from the router to the provider.

## What we got wrong

- **All took the nearest substitute.** A slow member then had so many takers that it saw a flood, and moved all its subscriptions, some across the world. Chance now spreads them, and they count towards no flood.
- **A late substitute is worse than none.** It put off the request for the deficit.
- **Repeating a header sent all unacknowledged messages again,** and forgot their first packets. With more than one header in a round trip nothing was ever acknowledged, and sixteen proposers in a storm collapsed. A repeat is now a plain copy.
- **Unlimited seeds are no safe answer to withholders.** A node gets all the seeds of its own lane, which kept some slow downlinks behind for seconds after a crash.

## What is left

Queues in front of the slowest downlinks, which are 94% busy, are now the largest part after light. Sparing, sounding and the rescue serve fetches by name, so quotas replace none of them.
Withholders cost the most in the first five blocks, before anybody knows them.
