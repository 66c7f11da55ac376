# An audit of items, rounds and followers

An auditor who wrote none of the code listed what the documents and the HTTP API promise, failed real nodes under load, and judged what their
clients sent and got back. To repeat it, on a quiet machine:

    conformance/run --seed 1

## The promises

Those of [the last audit](audit-of-the-new-core.md) still stand, and their checks apply to every new trial. These are new, and so are the checks in bold.

| promise | checks | trials |
|---|---|---|
| `known`, `ahead` and compression change no root, verdict, custody or certificate, whatever was guessed or lost | 1 to 3, 5 | `items`, `chaos_with_items`, `rounds`, `followers` |
| Less than the block travels, and what went ahead counts into the proposer's cap | 4c, 4d | `timed_items` |
| A live node answers `known`, `ahead`, `supply` and `publish` | **9d** | `items_at_once`, and all others |
| With rounds, distance and retention count heights. A proposer may be named late, and a round that was never named is fetched by root | 2c, 2g, 5a to 5c | `rounds` |
| A name cannot be changed, and a proposer that restarts in its round signs nothing else | 7a, 7b, 9a | `rounds`, `signing_in_rounds` |
| Custody lasts for the network's retention, by default ten minutes | 5a to 5c | `old_blocks`, to the last of 6,000 slots |
| *Expired* is said only past retention, and is said where the node can know, even far behind | **10a**, **10b** | `old_blocks`, `rounds` |
| A supplied block has its own root, outlasts a kill, is served for the retention, and there is a limit | **10c**, **10d** | the same |
| A wanted root reaches a chain that has it, at 16 a second at most | **10e**, **10f** | the same |
| A root is fetched under any slot, however many others its slot has | 2c | `rounds`; five roots in `crooked_with_followers` |
| A follower is never wrong, and gets each verdict that one working upstream has | 1b, 3a, **11a** | `followers`, `crooked_with_followers` |
| It cannot publish, gives no receipt, and gets nothing unless it is listed | **11b**, 9a | `followers` |
| Followers neither delay a block nor take its proposer over the cap | 2a, 4 | `timed_followers` |
| `explain` names the block, its proposer and its verdict | **12a** | `followers`, `rounds` |
| A node is not ready if most of the stake goes by another set, and a third cannot make it so | **13a** | `rosters` |

The documents give no time for 9d, 10e and 11a. We took 12 s, 30 s and 30 s. Each new check has a forgery, which every run must catch.
`rounds` and `followers` kill, stop and pause nodes throughout, and give them empty or old disks.

## The first pass

At c039f1c, with seed 1. All figures are real, from a release build on 32 shared cores. **The load was 44 to 240**, so timing says little.
The old trials made 38,000 requests and the new ones 24,000. None met wrong bytes, a lost chunk, a false certificate, a second root or an abort.

| broken | where | why |
|---|---|---|
| 2g, 9d | `rounds`, `chaos_with_items`, `items_at_once` | **A deadlock.** See below |
| 2c, once | `interface` | A node that was short of CPU took its loopback for a downlink of 7.8 Mbps, "measured". It kept to that, and lacked a 46 MB block 36 s after its header. Load began it, but the node did not recover |
| 4d, once | `timed_items` | A block that only compresses, to about a half, cost each receiver 1.09 of its length, and another cost 0.98. At the node that we looked at, 0.45 was surplus |
| 5c, 193 times | both `chaos` trials | The check was out of date. It wanted pruning after 120 slots, where 1,000 are now retained |
| 2a, 2b, 2g, 2i | seven trials | Late answers, with p99 2.80 s in `timed`. Outside `timed` nearly all fell in the same 20 s, as the other trials started and the load passed 200 |

**The deadlock.** A node stopped answering `known` and `publish` for ever, while it went on relaying and said that it was ready. The thread that works on the
cache belonged to a rayon pool. While it held the cache's lock and waited for the coding pool, rayon gave it its own next job, which took the lock again.
It needs only one block's draft to overlap another's mending. The simulator has no threads, and `--quick` has no such overlap. `items_at_once`
reproduces it with four nodes in seconds.

**Three corrections to the suite.** Checks now take the retention from the roster, which makes 5a and 5b stricter, and `chaos` asks for 100 slots so that it still
outlasts them. The forgery for 2a delayed followers' answers, which 2a does not count, and was missed once; it now delays validators'.
And in a run with seed 2, which met the deadlock again, 7b blamed a proposer that lost its disk and signed a second root. It had died before any peer saw its first header,
and then [it may](../docs/guarantees.md#6-one-signature). The check's witness held the same bytes from the next round. Where bytes are in several slots, a witness must now have announced
that header. `signing_in_rounds` was added for the case in which peers have seen it, and held in all eight variants.

## The second pass

At 0aaa311, after the round's last fixes, once, with seed 1 and a load of 7 to 26. It took 7 minutes: 30 trials, 81,084 requests, 928 stops and 189 damaged disks.
**47 of the 48 checks held, and 10b was broken in 2 of its 236 cases.** All 48 forgeries were caught. The p99 was 1.36 s in `timed`, and the largest upload 2.33 times its block.

The deadlock, 2c and 4d had each been mended in the system, and none came back. Nor did the late answers, which points to the load. This pass did not starve
any node, so it is weak evidence for the mending of 2c.

**10b.** Twice in `rounds`, a get with a timeout of zero gave the slot of a block that was 103 or 104 heights old, and the answer was *missing*, not *expired*.
Each time the client's next get had the right bytes in 0.5 s, and no chain had supplied them. So a peer still had the block. In one case that peer kept it for a later slot, under
a stand-in. In the other it was probably a node that was starting on an old disk, and had not been told the slot. A node that has just learnt a root's commitment does not call it expired.

No client is harmed, and *missing* was true. But the documents do not give that exception, so either they and the check should, or the node should say *expired*.
We first guessed that a chain had supplied the blocks, and the record showed otherwise. The check is unchanged, and the node now says *expired* by the block's age alone,
even while it fetches the block under a stand-in.

## The third pass

Another auditor, who wrote none of the code either, compared the documents with those of 526b652. The promises above stand. These changed.

| promise | checks | trials |
|---|---|---|
| Custody is written past the page cache, and lasts as before, even if a disk runs out in the midst of a save | 1c, 5a, 5b, 8b | **`torn_saves`**, and all that kill nodes |
| *Expired* goes by the block's age alone | 10b | `rounds`, `old_blocks` |
| A follower gets a block past retention from its upstream's chain | 10e, which now judges followers too | **`late_followers`** |
| A follower is not ready while all of its upstreams go by another set | 9a | the same |
| After its 6 s a proposer sends like any holder, also to a follower that has no other upstream | 2c, 4, 4b, 11a | `timed`, `restarted_proposer`, `followers` |
| The cap holds with items, whatever peers provoke, and for a node that alone has another's block | 4c, for honest peers only | `timed_items`. The rest needs liars, which the lab has |
| A large block is not made late by small ones that follow it | none: it needs slow links | the lab's `small_blocks_wait_for_a_large_one` |

The two new trials were tried once, with seed 5, and held. A save failed at each of the five torn disks. The binary of 526b652 fails `late_followers`, as it should.
That record also crashed the forgery for 3a, which could not forge an event, and now can.

The whole suite then ran at d39c918, once, with seed 2 and a load of 9 to 13. It took 7 minutes: 32 trials, which stop nodes and damage disks as before. The change to the lanes in 32ac980 came later.
**47 of the 48 checks held, and 10b was broken in 1 of its 248 cases.** All 48 forgeries were caught. The p99 was 1.38 s in `timed`, and the largest upload 2.33 times its block.

**10b, again.** In `rounds`, a node at height 110 was asked with a timeout of zero for a block of height 7, and given its slot. The retention is 100. It said *missing*, and had the right bytes 0.3 s later.
A node keeps a slot for [four heights more](../docs/protocol.md) than it promises, since clocks differ, and says *expired* only after those. In this record the six such gets at ages of 101 to 104 were *missing*, and
the nine from 109 to 113 *expired*. The check wants *expired* from 100 heights and 2 s on, as the guarantees read, and at 600 ms a slot that leaves a gap of about one height.
The second pass's two cases were 103 and 104 heights old too, so we had probably found the wrong cause, and its mending could not cure them.

A node now says *expired* from the promised retention on, and keeps the four heights as before. A fast clock can make it say so a slot or two early, but only in place of *missing*, and the search goes on.
The other way was to put the four heights into the guarantees and the check, which would have weakened both. The check is unchanged. The unit test of the boundary now tries 99, 100 and 104 heights.
At `fe94361` the four trials of rounds, old blocks and followers were run once more, and 10b held in all 249 cases.

## What this does not show

- A power cut, more than 32 nodes, or the Rust handle other than through HTTP.
- Hostile followers, lying recipes, or hundreds of roots in one slot. The lab has those.
- That `explain` names the right *bound*. A client cannot know it.
- The cap on a proposer whose items went ahead, across a restart, or when the block does not use them.
