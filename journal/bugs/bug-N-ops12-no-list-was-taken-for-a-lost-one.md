# N-ops12: after an upgrade nobody signed the slot that the chain waited for

**Found by** a tester.

**How it showed.** Four nodes of `702784d` had each been supplied with a block, and were upgraded while the chain waited. All were ready, and the proposer never signed. The same followed if they stopped just after their first supply.

**Cause.** Such a directory has a stand-in and no `aside`. The node took that for a lost list, behind which the stand-in might hide anybody's header. So it was *unsure* until its slot moved on, which it could not.

**Fix.** A supply leaves just the first k chunks, and a fetch more. If there is no list and every stand-in is a supply's, no block was fetched under one, and the start begins an empty list. That is written before the first save, so a directory no longer lacks one.

**Test.** `peers_with_a_supplied_block_and_no_list_of_headers_keep_nobody_from_the_waiting_slot`, in the node's `catching_up.rs`.

**Cost.** One more small file is synced before a new directory's first save.

**What is left.** Nodes that had *fetched* a block under a stand-in in the last slots of `702784d` cannot show its header, and are rightly unsure. If they hold over a third of the stake, the chain must go on to a later slot. Test: `known_issue_n_ops12_…`.

**That cannot be mended.** Take two histories in which those nodes have a stand-in for one root, and the proposer of the waiting slot starts with a disk that does not show that slot.
In one the root is of an earlier slot. In the other the proposer signed it for the waiting one, and its disk is an old copy. Every node has the same disk and the same messages in both, and in the second it must not sign, since those who answer have seen the block.
Another's header for the root does not tell them apart, for the same bytes may be published twice. Nor does waiting.
