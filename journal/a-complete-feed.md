# A feed that is complete, or says where it is not

**Problem.** Certified blocks got no line at all in six ways ([W230](bugs/bug-W230-a-raised-retention-hides-missed-slots.md) to [W235](bugs/bug-W235-slots-of-a-lacked-set-are-passed.md)). The feed guessed whether the node had been away, from a flag and a timer, and made an outage only if it guessed so. Each kind of fault that the guess did not know was a hole.

**Decision.** Only evidence moves the log on. With each report, the network thread names the range of slots of which it has passed on every header. One function, `Coverage::cover`, takes that range, and makes an outage of whatever lies between it and the log's end. It does not ask why.

The range begins anew after each of custody's own gaps, after any doubt, and after a lost hint. It ends at the first live slot, by a slot that peers support.

## Where a range begins

It begins at the first slot of which peers still list every block. An answer may say *expired* only if that is certain, and here the doubt runs the other way. So the horizon of the answers could not be used as it is.

| evidence, judged by reasoning | what it misses |
|---|---|
| the retention in slots | a chain that outruns its slots keeps more, and a raised retention less |
| the retention that the log has stored | a new node has none |
| the age of slots | a young process knows none, so a rolling restart would hide every deletion |
| the oldest block that peers list | peers that were stopped too have old blocks, and a hole after them |
| **the slots and their age, but not before what an honest peer has deleted** | built. Lists had the field already, and left it out when the slot implied it. A peer of release 0.2.0 still leaves it out on a chain that outruns its slots |

## What an outage names

A slot whose only proposer's header has come is left out of an outage. Slots that were live when the node stopped stay in, since a cut goes unnoticed for seconds. So an outage can name blocks that the reader has.

A leap of the whole chain by over a retention is now an outage too. To the node it looks like its own chain catching up.

## Who fetches a gap

| option, judged by reasoning | at 1,000 validators and 16 MB |
|---|---|
| every validator fetches its missed blocks whole | eight times its lane, up to 1.6 GB at each restart, though few validators have a reader |
| the reader's task fetches | a reader that polls leaves before the block comes |
| **the node fetches, for ten minutes after a read** | built. Its lane goes first, then one large block at a time, as a client's get |

## What the records showed

`tests/random/test_indexers.py` reads the feed at every validator, two followers and an archive. No client gets a block, since the earlier record's audit did, and so fetched what the feed lacked.
Its checker lets an outage stand for a block only if the block has expired, and the node was never ready for 8 s while it was retained.

| validators | slots | runs | certified blocks | faults | holes |
|--:|---|--:|--:|--:|--:|
| 4 | 100 ms, by the clock and told | 2 | 1,306 | 111 | 0 |
| 16 | 100 ms, by the clock and told | 2 | 2,765 | 119 | 0 |
| 4 | 6 s, by the clock | 1 | 47 | 174 | 0 |
| 16 | 6 s, by the clock | 1 | 98 | 204 | 0 |

In each round, a validator and a follower were away for longer than the retention, while others were killed, wiped, frozen, paused and cut off.
These runs had early builds of the change. A later test found two holes that they had not, at [a lagging node](bugs/bug-W243-a-lagging-node-hides-deleted-slots.md) and [in a replay](bugs/bug-W242-a-replay-hides-deleted-slots.md), and [one is open](bugs/bug-W244-a-long-replay-hides-deleted-slots.md).

**What failed.**

- The first property test found an outage of retained slots: a node that started under a false slot reported by its own slot. It now goes by one that a peer is known to be in.
- A wiped follower held 132 blocks back until it had deleted them, and gave them as `expired` gaps. A block is now given as soon as its term ends.
- The older record, with seed 1, found a hole in the new code. The log could not be synced for 5 s, and dropped an outage that no reader had got. The reader with no cursor was then told of later slots only. Nothing is dropped during such a fault now, and that reader's outage begins no later than any that it has missed.
- The first run in slots of 6 s among four certified only 26 blocks, and failed its set-up, since three of the four were faulty most of the time. The short faults now pause for four slots in each half minute.
