# N-keep10: a root that was deleted long ago is missing again

**Closed by a change of definition:** only a get that names a slot [says *expired*](../../docs/guarantees.md#what-an-answer-means). The rest of this file is from before that.

**Who found it.** Reading the documents, which had gained this limit as an exception. `1192605` has the same limit, and forgets all at a restart.

**How it showed.** A get that names no slot says *missing*, and not *expired*, once the node has deleted 32,768 later blocks.

**The cause.** It remembers that many.

**The fix.** None is possible in bounded space. Three promises meet: *expired* of every root that the node once had, *missing* of one that it never had, and bounded memory and disk.
A node with b bits has 2^b states, and there are more histories of deleted roots than that. So two histories end in one state, and some root is in only one of them. One of its two answers is wrong.
Its peers are bounded too, so asking them does not help. Each way round gives up one of the three:

- Keeping every root takes 40 bytes a block for ever: 0.2 GB a year with slots of 6 s, and 13 GB with slots of 100 ms.
- A filter fills up, and then calls roots expired that never were.
- "Ask again" for every unknown root, once any has been forgotten, ends *missing* after two days. A chain needs that answer for its votes.

**What was tried.** A filter of 1 MiB took each forgotten root, and the node said "ask again" of whatever matched. It then called none of them missing. But nor did it ever say *missing*
of 0.05% of other roots after a month of 6 s slots, 4% after three, and 70% after a year, which is six days of 100 ms slots. A chain would then wait in vain at a withheld block, so it was left out.

A longer list, or a filter that forgets, only moves the limit. A get that names the slot is not affected.

**What was done.** The first way. A root that leaves the ring goes to a hash table on disk, and a get looks there before it says *missing*.
Peers do not look there, so a node whose own disk never had the block still says *missing*.

**Tests.** `a_root_that_was_deleted_over_32_768_blocks_ago_is_expired`, and `known_issue_n_keep10_…` for what remains.

**What it cost.** 32 to 64 bytes of disk for each block, for ever. Once the ring is full, each get that ends with *missing* reads its 1.3 MB.
