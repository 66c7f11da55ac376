# A follower with no chain

**Problem.** A follower had to be told slots, proposers and validator sets, as a validator is. Beside a chain that tells its slots, one that was told nothing listed 3 of 24 blocks. One that lacked only the second set listed 11.
Both said that they were not ready, and could do nothing about it. With `--trust-upstreams` the first lists 24 of 24. [The protocol](../docs/protocol.md#tips) has the rules.

## Why tips are signed

An upstream's link already carries its slot and its sets' fingerprints, and believing those would have taken a few lines. But a follower of a public network keeps no link to its entry points, and gets its blocks from strangers. A signed tip can come through any of them.

## Whose word counts

| rule | one liar | one of two upstreams is down |
|---|---|---|
| any upstream | gives a false set, and then any block | goes on |
| most of those that answer | decides whenever the others are down | goes on |
| most of the named | decides nothing | stops |
| **most of the named, or a third of the stake** | decides nothing | goes on, with tips that the other upstream gets from its peers |

Only the last was built. Validators are asked only while the named keys fail or disagree, so in a calm network no tip passes between validators. In the test, a follower whose second upstream falls silent is in step again within 1.5 s.

A third of 1,000 equal stakes is 334 signatures for each slot, and no upstream has links to so many. So twelve validators are drawn, and three or more of them may tell a slot or a proposer. An upstream can bias that draw by withholding. A false slot costs time, and a false proposer must still be a validator. A false set would let it make up blocks, so the draw never vouches for one.
**That leaves a limit:** in a set where twelve validators hold under a third, a follower takes no new set while half of its named keys are down.

## Two kinds of tip

A slot's tip has under 200 bytes and goes once a slot. Naming 64 sets in it would add 4.6 kB. So sets have a tip of their own, which goes when it changes, and the slot's tip names it by its time.

The epoch's fingerprint has 64 bits, which is enough to compare and too few to fetch by. Tips use 256. A fingerprint leaves out addresses, since callers may differ on those, so a relay could have chosen where a follower dials. Each signer therefore also names the hash of its own copy.

## What failed

The first fetcher began each set at the first source. A test in which that source spoils all it sends, with a new set every second, left the follower behind, since each set waited 2 s. It now stays with the source that worked.

## A follower's own retention

`--keep-slots` could have been a longer retention with the comparison of settings turned off. But a follower lists what it owes, so each child would have copied the whole archive, and every list and timer that scales with the retention would have grown.
The ledger already had a term that is kept and served but not owed, for the claims of formats 3 and 4. An archive's blocks have that term. The price is that a damaged old block is not repaired, and a new archive does not copy an older one.

An archive with no chain took 8,000 blocks of 1 kB and 400 sets in 144 s, beside two validators that retained 100 slots. Its memory grew by 5.2 kB for each block. After a kill it was ready in 2.0 s, and its feed gave all 8,000 in 1.5 s.
Once in that run it was in doubt for longer than the retention, which lasted 1.8 s. The feed reported an outage of 26 slots, although every block came.
