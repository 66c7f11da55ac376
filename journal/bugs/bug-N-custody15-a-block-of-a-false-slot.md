# N-custody15: one block of a false slot made a jump final

**How it showed.** A real node was told a slot far ahead, and saved a block that was signed for it. Any proposer of that slot can bring that about. The next start deleted all earlier custody, and ignored the right slot.

**Cause.** A start went by the newest signed block on the disk.

**The first fix** guessed jumps from gaps between the blocks on the disk. It missed false slots that were many, near the true ones, or [the only ones](bug-N-custody32-only-false-blocks.md), and took
[a true gap](bug-N-custody35-not-ready-after-a-gap.md) for a jump. It is gone, with its rules for [unread files](bug-N-custody30-a-false-block-beside-unread-ones.md) and [many jumps](bug-N-custody31-many-jumps.md).

**Fix.** The file [`slots`](../../docs/storage.md#the-slots) has the last slot that was told, and each recent jump with the running time since. A start begins at its newest block that is not beyond that slot,
heeds any slot from the one before those jumps, and deletes by that one until it is told (`Config::earliest_slot`).

A record that is synced before each save was the first idea. It would have put a failing file in the way of custody, and it is not needed: without a record the node doubts every slot, and with an old one it starts before the jump, and sees it again.

Three things came up on the way:

- A node that is a little ahead still takes blocks of the true slots, as old ones, and the jump did not keep those. It now keeps every slot that it passes.
- The slot that undoes a jump may be false too, so it is a step from where that jump began.
- A chain that names the same old slot at every start, and then the true one, would have kept every file. After the slot has gone back, a jump keeps what is near the slot that it went back to, and near the one that it left.

**Tests.** In `crates/node/tests/nodes/chain.rs`: `a_restart_undoes_a_jump_though_…`, `a_restart_undoes_a_jump_that_the_true_slots_…`, `a_restart_finds_a_block_of_a_true_slot_…`, `a_node_that_begins_in_a_false_slot_…`,
`a_validator_that_restarts_after_a_false_jump_…` and `a_chain_that_names_an_old_slot_…`. The store's `failures.rs` fails each call on the file. The model in `crates/lab/tests/storage/model.rs` now signs in every false slot, and checks that the right one is heeded.

`restarts_do_not_keep_what_a_jump_has_passed_for_ever` was wrong. It had the files go after 13 restarts in which no time passed, though they are promised for a retention's time: but for one block, that is this bug's own history.
It has the same slots and restarts, each now a tenth of that time apart. It asserts that the files stay for that time and then go, and that later ones go as usual.

**Cost.** One more file, of which a page is written in each slot with no sync. A node that catches up by a jump keeps the old custody that it then fetches, so it can hold three retentions for a retention's time.
The first start on an earlier build's directory keeps what it finds for that long, and so does each start while the file cannot be kept. A node that restarts after a false jump is in the false slot until it is told,
so a block that it is supplied meanwhile [keeps its room](bug-N-custody7-a-false-future-keeps-the-room.md).

**Its limit** is the promise's: a jump stands after a retention of running time and an eighth. Until then the node hears what one hears that has caught up, whose disk must be bounded.
