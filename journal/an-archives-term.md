# An archive's term

**Problem.** An archive holds the last copies, and five faults made it delete them: [an unjudged header](bugs/bug-L73-an-archive-deleted-unjudged-blocks.md), [a missing flag](bugs/bug-L74-a-start-without-keep-slots.md), [a wrong clock](bugs/bug-L75-a-wrong-clock-emptied-an-archive.md), [a false slot](bugs/bug-L76-a-false-slot-emptied-an-archive.md) and [a missed set](bugs/bug-L77-a-stop-of-over-64-sets.md).
Its term was a number of slots that some claims got when they were made. Every other term also has a running time, which is why no wrong clock had cost a validator a block.

**Rule.** `Ledger::ends_at` alone decides. At an archive, every claim of a root with chunks needs N times `slot_ms` of running time, and N slots by the slot that the upstreams agree on.

## Why both measures

| measure | wrong clock, or false slot | chain stands still | chain is 10 times as fast as `slot_ms` |
|---|---|---|---|
| slots | deletes everything | keeps | N slots of disk |
| running time | keeps | deletes everything | 10 N |
| **both** | keeps | keeps | 10 N |

The running time could have been waived while the slot moves in small steps. But a chain that replays wrongly, or most upstreams together, can take small steps too. So the fast chain pays with disk, and its cure is a true `slot_ms`.

## A silent upstream

| it counts | one right upstream is down | one has gone for good |
|---|---|---|
| not at all | deletes by the wrong one | deletes |
| with its last slot | keeps | never deletes |
| **with its last slot and the running time since, for one term** | keeps | deletes |

An upstream that is sound and stands still [held the slot for ever](bugs/bug-C165-a-stopped-upstream-held-an-archive.md) at first. It now counts for one term from when another is a retention ahead.

A start knows no last slot. To wait a whole term then would stop deletion at an archive that is restarted each week, so a start waits for one retention of the network.
**That leaves a limit.** Blocks go early if they have had their running time, the archive's own chain is false, and every upstream that it hears has a third of the stake behind the same false slot for a retention.

## The room for unjudged blocks

The room for one key's word was about 1,000 of the largest blocks, and was freed by deletion. With the archive's term it would stay full, and the next honest block would not be fetched. These figures are by arithmetic, for a retention of 100:

| room | a liar with one key adds | honest unjudged blocks |
|---|---|---|
| unchanged | 1,000 blocks | stop after 1,000 of one proposer |
| scaled by N | 2 N blocks at once | fit |
| freed after the network's retention | 10 blocks in each slot | fit |
| **grows by one in each slot's time** | 1,000, and one in each slot | fit |

A header that is known to be out of turn gets none of the growth. The room is not stored, so each start gives it afresh.

## Directories with no mark

The last release stored no term. To keep every follower's blocks would have filled disks that are sized for one retention, and to refuse the start would have stopped them all. So a directory counts as an archive's only if it has a block past its stored retention in slots and in time. A wrong guess costs disk and gives a warning.

## Missed sets

No rule without state can tell a set that ran for 60 slots from one that was replaced after 20, while the archive was stopped. Upstreams can be asked, but one that has restarted does not know either. So the archive records the slots whose sets peers have named, and asks only about the rest.

A longer tip would have changed a signed format. The new question goes on the upstream's own link, so it needs no signature, and a follower with no place at its upstreams cannot ask it.

## Not changed

A manifest has 131,072 claims at most. An archive of a chain that repeats one block can have more on one root. By reading, only a compaction writes them all at once, and its failure costs space and no block.
