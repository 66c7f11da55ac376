# One line for old blocks

**The problem.** Several parts decided which old block goes next, and they disagreed. A node that returned at 65% load got its newest missed blocks first, and the oldest could expire.
The simulator shows it on every seed once the client asks for all missed blocks at one moment.

| part | its order | now |
|---|---|---|
| the plan | asking, and equals newest first | by `Rank`: asking, and equals lowest slot first |
| the window | asking, and equals by memory. Fetches that no client wanted kept their places in memory | by `Rank`, and those fetches last |
| room for one more fetch | what *all* fetches left, so blocks that were live at the return kept earlier ones from starting | what the fetches *ahead of it* leave |
| the least rate | the first four took equal turns | by the line. Only a block that lacks half as much as all ahead of it takes turns with them |
| the feed's fetches | after 5 s, sixteen blocks went behind all others | a block keeps its turn while one ahead of it gains |

`has_been_passed` and `may_pass`, which let one block overtake afterwards, are gone.

## What each step gave

Seven simulated validators, two proposers in slots of 0.4 s, and 65% load on a link of 6 Mbps that is down for 7 s. Seed 1. An *inversion* is a pair of which the later block came over 1 s sooner.

| | the first of 40 blocks | the last | inversions |
|---|--:|--:|--:|
| before | 31.8 s | 32.2 s | 512 |
| one rank, and room by position | 4.1 s | 33.5 s | 53 |
| and the least rate by the line | 4.1 s | 33.5 s | 50 |

Most inversions that are left are of blocks that were live at the return, and had nearly come. The last step matters where blocks are large: at 70% load, four blocks that came together after 40 s now come after 34, 37, 39 and 39 s.
The rate is the same, since the link is full. So `M41` and both `M5` scenarios still break the checker's 12 s.

## Options that were not taken

- **Stopping the fetches of missed blocks,** so that all pass the plan. That drops blocks which have nearly come, and those that no client has asked for yet. Not built.
- **The least rate strictly by the line.** A decoy of 11 MB would hold up a block of 90 kB, which `a_decoy_that_is_overdue_too_…` forbids. Not built.
- **Repair oldest first.** With a chain that goes on, a refill at r blocks a slot takes N / (r + 1) slots newest first, and N / r oldest first. The newest are also owed for longest. So repair keeps its order, behind all clients. A feed asks as a client, oldest first.
- **Deleting `is_overbooked` and `longest_overdue`.** They do not repair the order. One bounds how fast fetches start, and the other guards against decoys.

## When expiry overtakes the line

The first in line expires first. A backlog that comes more slowly than it expires therefore got *nothing* once expiry had caught up: each fetch began just before its block was deleted.
Now, once a client's root has expired unfetched, those that have less time left than a fetch has lately taken go last.

| missed blocks that came, seed 1 | before | now |
|---|--:|--:|
| a validator at 70% load, cut off for 25 s | 12 of 52 | 18 |
| a follower at half load, cut off for 30 s | 14 of 55 | 22 |

The rest do not fit: these links have room for a fifth to a third of the chain's rate. A fixed margin of 12 s was rejected, since one withheld block would then make a node skip blocks that it could have had.

## Small blocks

Of 1,900 blocks of 1 kB on real nodes, over 500 had not come after 12.5 s. With no limit on the blocks of one plan, 231 had not. The next limit was the budget of 200 questions a second, of which each root took three to eight.

While a node has over 64 lookups and they bring blocks, a first wave now asks one peer for each 64 chunks, and a block that comes refunds it. All 1,900 then came.
At first the rule held for any 64 lookups. A rare block behind 250 hopeless roots was then found too late.

A link takes 200 units of requests a second, and a block costs three or four. So the rate is now about 50 blocks a second for each link. Followers and supplied blocks have [limits of their own](bugs/bug-M444-other-backlogs-of-small-blocks.md).
