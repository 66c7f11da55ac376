# W9: with a full disk, a verdict went back to missing

**How it showed.** A node that could not save the evidence said *missing* for an invalid root, to 175 of 200 gets with no timeout. And the last holder of an
available block dropped it after seven more blocks, and said *missing*.

**Cause.** A get was answered at once only from memory, and gave up without asking the catalog. Memory evicted old blocks before live ones, whether or not
they were on any disk.

**Fix.** The catalog remembers 32,768 invalid roots, beyond their retention, and such a get is answered at once. A get of a retained block that has had a
verdict never ends in *missing*: it gives the error `unreadable`, and the fetch goes on. No `missing` event follows a block's verdict, and an invalid root that is
signed again is reported at once.

*Available* is now said only of a block that will stay (`transfers/memory/last_copies.rs`). An unsaved block gets a place in a room that no other block can take, from its verdict on. If there is none,
the verdict is withheld, from gets and from events, until the disk takes the block, a place comes free, or a linked peer signs for it. Only a block with such a *keeper* gives up its place, those that most
peers claim first. A claim alone is not enough, since nodes whose disks are all full would each rely on the others' memory. A block that a live one had pushed out while it was with the codec was called
available and kept nowhere. It is now taken back.

**Tests.** `swarm/tests/verdicts.rs`, and `a_block_that_was_available_is_not_called_missing…` among the node's. On four real nodes whose disks were all full, one
called 12 blocks of 16 MB available and lost 6. It now calls 3 available, and loses none. With only its own disk full, it has each block in 0.2 to 0.6 s, as before, and peaks at 397 MB where it took 265.

**Cost.** While the disk fails or lags, up to three times the largest block more memory (96 MB by default, and one block), a search for the holders of each unsaved block, and eight requests for a receipt.
A node whose room is full of blocks with no keeper has each new one a round trip and a peer's sync later. If no peer's disk works either, it calls no more blocks available (after 96 MB, or 128 blocks) until
one does, or those expire. It still relays them, and `publish` still works. A chain that calls `supply` before it votes had halted by then anyway. This is a known issue (`known_issue_w9_blocks_…`).

**What cannot be mended.** Take a node with a full disk among healthy peers. It must call each block available within 2 s. After a retention of 16 MB blocks that is 1.6 GB which does not compress, so bounded memory
has let some go. Now let every other node lose its disk. Nothing that the node saw beforehand told this run from one in which they do not, so one of delivery, the bound on memory and this promise must
give way (`known_issue_w9_memory_…`). A keeper that lies, or that answers for a block under a stand-in, where a claim has to do since a receipt names a slot, is the same case. The node gave no receipt, so no certificate counts on it.

**A second reader** found that such a node still said that it was ready. It is now not ready once every save has failed for over a second, until one succeeds
(`a_node_whose_saves_keep_failing_is_not_ready…`). That stops neither relaying nor serving, but a balancer will take it out of service, and the monitoring
check now expects that alert too.
An available block that the disk had not taken, and that was signed again and not sent, raised `missing` for its new slot, since a fetch begins only with the disk.
It now has its twin's verdict at once (`an_unsaved_block_that_is_signed_again…`).

**A third reader** weighed keepers with over a third of the stake, so that one is honest. But delivery is promised with only k holders in reach, and the node cannot tell one honest signer from a liar.
It also found [N-custody3](bug-N-custody3-a-jump-drops-a-block-that-waits-for-the-disk.md) and [N-custody4](bug-N-custody4-a-twin-gives-a-withheld-verdict.md).

**Readiness.** A node whose saves have failed for a second is not ready, where a full disk should leave it ready. Test: `known_issue_w9_a_full_disk_…`.
