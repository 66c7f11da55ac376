# Disk format 5: terms that never shrink

Ten losses had two causes. A claim's term was worked out afresh, from whatever the process knew. And the store freed space because of copies that it had not read, synced or checked.

| rule | owner |
|---|---|
| claims with one key merge by maximum, in slots and in time | `Ledger::insert` |
| a stored claim stays until a synced one covers it | the index's `Entry::add_claim` |
| no segment is freed while an unread one may have a claim on it | `Index::plan` |
| an unread or unwritten file is tried again, and the node is not ready | `Store::lasting_fault` |

The format adds what those need: a pin's earliest slot and its room, each claim's retention, and the first segment with a claim on a batch's root.

## What we did not take

- **Freeing no earlier process's segment beside an unread one.** It needs no new field, but each restart would strand a retention of disk, as in [N-store40](bugs/bug-N-store40-nothing-grows-old-beside-an-unread-file.md).
- **Never lowering a slot.** A pin of a false slot far ahead would stay for ever, at its owner and at its keepers. So one exception is left: a pin over ten retentions ahead gets a new slot and a whole retention, once a retention of new blocks has proven its slot false.
- **Syncing `slots` before each supply.** That doubles a supply's syncs. The pin carries the slot instead.

## Available, and then lost

A node with a full disk let a block leave memory once one peer said that it had synced it. One liar was enough to lose the block.
It now needs over a third of the stake, as a certificate does, or half of the others' stake. A follower, a node behind NAT and a node of a large set cannot link to so much, and need half of their chosen peers.
That is weaker: such a node relies on most of those being honest. A healthy disk waits for nobody.
If fewer hold its blocks, a node with a full disk stops giving verdicts after 96 MB.

What is left is the loss of all those holders. Until then that run looks like a healthy one, in which the node must deliver more than its memory holds.

## A supply that expires early

A validator that knew the true slot could return after the others had caught up at the usual pace, and changed nothing.
A chain that catches up has no new blocks. So in a small set, a pin now takes the returning validator's slot if most heights since its poll had none. That costs one more retention at most.

Three cases are left. If no validator was told the slot, [nothing can tell](what-a-minority-knows.md#what-cannot-be-told-apart) unless `supply` names it.
In a large set nearly every validator misses each poll. And a restart forgets who missed it; asking all again would prolong every pin at each restart.
