# The races of real nodes

Two runs of CI in a row failed, each on one rare failure of a test on real processes. So we ran those tests in loops, on four busy cores.

## How to make them show

Load alone found one race. The others needed a *quick* node beside a *slow* disk or thread, and a starved host slows everything alike.
So most rounds of `cli` and `nodes` ran with a preloaded library that sleeps at random:

| call | sleep |
|---|---|
| `fsync`, `fdatasync` | up to 60 ms in 23 of 100 calls, and up to 500 ms in 2 |
| a write to the log | up to 60 ms in a third |
| the return from a futex | up to 30 ms in one of 60 |
| `epoll_wait` and `sendmsg`, in the later rounds | up to 120 ms in one of 80, and of 150 |

| tests | rounds | failures |
|---|---|---|
| `cli` | 6, and 11 with sleeps | 2, both the late mark |
| `nodes` | 4, and 10 with sleeps | the many syncs, and the publish that gave up |
| `returns`, less its three longest, with sleeps | 18 | none |
| `a_block_behind_nat_reaches_…`, 20 at once | 120, and 60 with sleeps | none, but one took 11 s with its start |
| `testnet`, `hostile_calls`, the clients and monitoring | 6 each | none |
| the upgrade | 14 | none |
| each of the six commands of the job `histories` | 5 or 6 | none |
| conformance's quick run | 2 | none |
| the history among 140 nodes | 1 | no node found a quorum on these cores, so it shows nothing |

So the earlier failure in `returns`, and the false alarms of the checker of histories, were not reproduced.

## A mark that came after the start

`an_old_disk_loses_an_epoch_that_over_a_third_have_withdrawn` waited in vain for the peers' word.

A node counts a set as withdrawn if its `.taken` mark is there and its file is not. A start wrote the file, but the mark waited for the first routine save, 500 ms later.
The test kills its nodes once they are ready, which can be sooner. Deleting the file then withdrew nothing. An operator would have met the same after a crash.

The start now writes the marks before it returns. Of 48 nodes that were killed once ready, 3 had no mark before, and none after.

An earlier comment in the test blamed a slow host. It was a fast one.

## One patience for many syncs

`the_disk_has_the_last_4096_sets_…` got `DiskStalled` from a disk that worked.

The first save after a start syncs every set in use, with two syncs each, and the routine save may do the same beside it. With hundreds of sets, syncs of 10 ms pass the call's 10 s.
That error is meant for one write that does not end. So the patience now begins afresh whenever a write of any set begins.

Counting only the call's own writes would not do: both saves take one lock, which is not fair. Fewer syncs would only have moved the limit.

## A publish that gave up

`a_request_that_needs_memory_takes_a_supplys_…` held a publish at a frozen disk while it uploaded 33 MB and slept for 3 s. A publish gives up on the disk after 5 s, so the uploads had 2 s.
The test was wrong. It now holds the publish at the network thread, which has no such limit. It passed 40 runs, 20 at once, and one with 25 s more.

## A half-sent block

A restart waits 12 s for a block that peers list and nobody has. Conformance had also seen 32 and 43 s. A log of the jobs showed two causes.

- A fetch that has had a fruitless turn asks who else lists its block. Each routine comparison, every 1.5 s, then added a lister, up to eight, and each began the patience afresh.
  This happened only if the turn ended before the patience, as when another block had arrived in between. A node on an old disk met it in three runs of four.
- While the block's slot is live, the job does not start until the live transfer has given up, after about 14 s.

The first is mended: after a fruitless turn, a further lister no longer renews the wait. One that offers enough chunks still does, as does any gain, and any lister of a round.
The second stays, since a live transfer that is merely slow must not be given up.

| `signing`, with a half-sent block from the start | runs | its attack with a rollback | its eleven attacks |
|---|---|---|---|
| before | 2 | 52 and 56 s | 249 and 265 s |
| after | 6 | 26 to 28 s | 199 to 210 s |

The trial's limit is 280 s, and the rest of it takes about 15 s. So it kills its proposers first again.

We did not end the wait early once all peers have answered. A restarted proposer withholds its block for up to 6 s, and a holder may be unable to read its disk for a moment.
