# One feed of blocks

**Problem.** An indexer had events, which are lost at a restart, and gets by root. It had to order blocks, walk lists to fill holes, and still could not resume without losing or repeating a late block.

**Decision.** The node keeps a log that names its blocks, and a cursor is a place in that log. [The manual](../docs/feed.md) has the behaviour and the figures.

## When a block enters the log

| option | a crash can leave | cost |
|---|---|---|
| at the verdict, beside custody's save | an entry whose block nobody has, as at a sole validator. Its reader waits for a retention, or skips a block that may come | one sync |
| in custody's own batch | nothing, but the order is then that of the saves, and a block cannot wait for a lower slot | none |
| **after custody's sync** | a block with no entry, which the next start enters | two syncs, for the feed's readers only |

The first two were rejected by reasoning, and not built. With the data in memory, the feed gives a block 1.2 ms after a get at the median, and a block of 16 MB 17 ms after, which is its save.

The log is synced only while somebody reads, or when a file is full or deleted. Entries that nobody has seen may be lost and entered again in another order, since no cursor names them.

## What a cursor is

A count is not enough. A restored disk reaches the same count with other entries. A hash of the entries catches that, but a restored node that fetches the same blocks in the same order would accept the cursor in one run and refuse it in the next. So each process salts the hash, and every place beyond the backup is refused.

A log with a hole is given up whole. Its lost blocks would be entered again, behind cursors that had already passed them.

Custody's deletions are not synced, so a restart can bring a block back whose entry has been dropped. The log therefore keeps a floor, and takes no slot below it. A floor can be false if a clock was, so a live header below it begins a new log.

A node that is away for longer than the retention has a valid cursor and a hole. Refusing the cursor would make a follower that keeps a year useless after an hour's stop. The feed reports an *outage* instead.

## No slot in silence

**Problem.** The feed heard only of headers that had raised an event or been saved. [A trial](a-toy-chain-from-the-manual.md#a-feed-that-skips-blocks) showed one other kind, and reading the code gave the rest.

| the feed never heard of | shown by |
|---|---|
| an unnamed header at a follower, while an upstream is down | a case on real processes |
| an unnamed header that too few validators list, at a validator | a case |
| the unnamed headers of an earlier set, which a joiner keeps without their blocks | a case |
| a header that is on disk without its whole block at a start, or whose hint found the queue full | reading |
| a listed header for which the ledger has no room, or the node no validator set | reading |

**Decision.** Every header that the node has not refused ends as a block, a gap or an outage. Custody reports once a second what it lacks, from its table of candidates, through which all headers pass that raise no event. It reads the whole ledger only after a start or lost hints. The slots that it calls unjudged are those whose lists say "ask again", by the same function.

| for an unjudged header, judged by reasoning | why not |
|---|---|
| give the block, which a follower has | any validator can sign for a slot that is not its own |
| wait until it is judged | one such signature would stop the feed for a retention |
| a gap with its root | it passes on a header that may be false, and a liar gets an entry for each |
| **an outage of its slot, after the usual 2 s** | built. One entry covers all such slots between two blocks |

The price: where the chain names proposers, a validator that signs for skipped rounds can delay the feed's blocks by 2 s, and cause outages. Gets and events do not wait.

**A read that does not follow** took the blocks of a start's first scan for later arrivals, and also gave up after 10.5 s of catching up, or when the log could not be synced. Each time it said `end`. It now ends only when every block that the disk had is given, and otherwise waits or fails. With slow syncs of the log, the first read after a start lacked its blocks in the one run before, and has them since.

## Reading a backlog

The first reader made an ordinary get for each block, 16 at once. That gave 97 to 101 blocks a second for both 2 kB and 1 MB, whatever the client. The live path plans one fetch each 10 ms, even from its own disk.
The reader now loads the chunks and rebuilds them on four threads of low priority, and uses a get only for the newest block, which is in memory, or if the disk has lost chunks.

| blocks a second, over HTTP | 2 kB | 1 MB | 16 MB |
|---|--:|--:|--:|
| by gets | 98 | 98 | 25 |
| from the disk | 4,600 | 365 | 30 |

Three busy cores bound the last two, since each block is hashed twice and encoded once. Skipping the encoding would need the verdict on disk, and was not tried.
Hex costs 16 MB blocks three quarters of their rate, so the clients ask for raw bytes. Hex stays the default, because each line then is JSON for `curl` and `jq`.
