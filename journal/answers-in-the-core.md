# Every answer is decided in the core

## The problem

The rules for *missing*, *expired* and "ask again" were finished in the node's handle and driver, by five loops that polled the network thread every 10 to 1,000 ms.
The simulator ran none of them. Its client had a copy of the get's rule, which said *missing* where the node said `unreadable`.

Readiness was two lists: one of conditions, and one of sentences. They did not agree, and real nodes showed it:

| state | the node said | why |
|---|---|---|
| no quorum | another process may have signed with this key | grants of the key run out without peers, and no sentence was about peers |
| a follower with no upstream | it is fetching custody | it had lists to read, which counts as refilling |
| cut off for under 20 s | ready | only the end of its grants made it unready |
| a frozen disk | nothing: `supply` and `set_validators` never returned | a frozen disk reports no error |

## The design

A client's call is an `Input::Query`, and gets one `Output::Reply`. Each kind is a small state machine in `protocol/src/queries`, over one read-only view of the node.
Readiness is one function over the same view. It first decides whether the node is ready, and then names the cause and not the symptom: if the node does not hear the network, that is the reason for whatever else it lacks.

Choices that had an alternative:

- **Who keeps a search alive.** The caller used to renew a lease each second, so a call that was kept and not polled held nothing for long. Now the query renews it.
  The driver cancels a query whose caller has not been polled for 3 to 6 s, and that caller asks again when it next is. Before, it got `Busy`.
- **What wakes a query.** Its own timer, news of its root or slot, or the end of a reading of lists. Only the oldest query that waits for lists is tested, since lists that do for a question do for all earlier ones.
  Some changes bring no news, such as the end of a slot. For those a query looks again after half of its age, from 20 to 500 ms.
- **Validator sets and files** are known only to the driver. It reports them as a value before each query, and every 20 ms while any is pending. Moving the sequence of sets into the core would have moved its disk work too.
- **`Error::CatchingUp` carries its reason,** which breaks a `match` at compile time. A second variant would have compiled, and a program that retries on `CatchingUp` alone would then have stopped retrying in a partition.
- **A validator that is cut off still says *missing*.** Blocks of its own side reach it, and the answer is about this node. A follower with no upstream can get nothing, so it says "ask again".

## Figures

Real processes: four validators and a follower on loopback, on four cores of a busy 32-core machine. One client makes calls in sequence on one connection, for a second each.
"Before" is the release build of 9ef0a9f2, and "after" a development build.

| calls a second | before | after | at the follower, before | after |
|---|--:|--:|--:|--:|
| a get of a 20 kB block | 2,925 | 3,128 | 3,262 | 2,877 |
| a get of an absent root, with no timeout | 699 | 3,214 | 703 | 3,486 |
| a past block's header | 57 | 2,733 | 38 | 3,311 |
| an absent root's header | 46 | 3,102 | 32 | 3,600 |
| a past slot's list | 1,792 | 2,784 | 2,275 | 3,694 |
| a stored certificate | 1,902 | 3,276 | 2,065 | 3,325 |
| `/readyz` | 2,086 | 2,038 | 2,320 | 1,938 |
| `/healthz`, as a control | 3,810 | 3,410 | 3,852 | 3,292 |

These are single runs, and the control shows noise of about 15%. The headers gain mostly because they no longer ask a quorum, which is [the new meaning](../docs/guarantees.md#what-an-answer-means) and not this design.
The rest gain because a call is one visit to the network thread, and has no timer of the caller's.

| 2,000 calls waiting, on 200 absent roots | cores used, before | after | p99 of another get, before | after |
|---|--:|--:|--:|--:|
| none | 0.03 | 0.03 | 1.2 ms | 1.1 ms |
| gets | 0.11 | 0.07 | 1.0 ms | 2.4 ms |
| certificates | 1.04 | 0.09 | 43 ms | 0.5 ms |

## What failed

- The first version made a reader wait while the node held a header that it could not judge. In a round whose proposer is never named to that node, the reader never ended. It now gets *missing* after 12 s.
- The status took its disk fault from the swarm's last time, and its readiness from the driver's. For an instant a node was unready with no fault. Both now take one time.
- A supply first gave up after 10 s at one write. A disk that syncs in 15 s then confirmed nothing, though it worked.
