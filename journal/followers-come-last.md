# Followers come last

**The problem.** Followers' wishes cost validators their turns ([C211](bugs/bug-C211-followers-cost-validators-their-turns.md)). The miscounted term that showed it is one way to make much traffic. A hostile follower has others: it can ask for whole logs again and again, or change its wishes at each tick.

| what followers could take | before | now |
|---|---|---|
| the bucket for control, on their own links | a new follower needed 22 kB to be left, and a busy validator 33 kB | followers together have 5 kB a second, and beyond that need more than any validator |
| that bucket, on links between validators | tips and bulletins were ordinary upkeep | they get a rate that falls from all of it to 5 kB a second as the bucket falls to what a validator needs |
| such a link's 200 requests a second | 160 | 50 |
| its window of 24 background messages | all | nothing is added once 12 wait |

The requests that a validator makes for its followers are paid from the same rate. Children take turns, so one long log keeps no other child's head waiting.

## Options

- **No share at all.** That was built first. The followers of a validator that proposes every 100 ms [starved](bugs/bug-C221-followers-of-a-busy-proposer-starve.md), since its cap always binds.
- **A third queue on each link,** behind custody's and signing's. It orders messages, but they would still spend the bucket. It would also hold stale tips, which the relay avoids by queueing nothing.
- **A number of bytes for each tick,** from what the bucket would lose unused. By arithmetic, a node on 100 Mbps would then send 62 kB at once, and its own messages would wait 200 ms. A rate has no such burst.

## What it costs

Among 40 simulated followers, the p99 over twelve seeds was 0.38 to 0.46 s with the old order and with the new.
Searches that followers cause have their own budget in custody, which this does not change.
