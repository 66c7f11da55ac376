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

## Reading a backlog

The first reader made an ordinary get for each block, 16 at once. That gave 97 to 101 blocks a second for both 2 kB and 1 MB, whatever the client. The live path plans one fetch each 10 ms, even from its own disk.
The reader now loads the chunks and rebuilds them on four threads of low priority, and uses a get only for the newest block, which is in memory, or if the disk has lost chunks.

| blocks a second, over HTTP | 2 kB | 1 MB | 16 MB |
|---|--:|--:|--:|
| by gets | 98 | 98 | 25 |
| from the disk | 4,600 | 365 | 30 |

Three busy cores bound the last two, since each block is hashed twice and encoded once. Skipping the encoding would need the verdict on disk, and was not tried.
Hex costs 16 MB blocks three quarters of their rate, so the clients ask for raw bytes. Hex stays the default, because each line then is JSON for `curl` and `jq`.
