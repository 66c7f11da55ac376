# N-custody11: a start in a false slot deleted what a jump keeps

**How it showed.** A real node with `retained_slots = 100` was told a slot far ahead, and was then restarted in that slot, as a chain that has saved its mistake would do.
A later start in the right slot found no custody, and went by the set of slot 0.

**Cause.** Only a running process noted a [jump](bug-L8-a-fast-chain-shortens-custody.md).

**Fix.** A start is a step from the slot of the newest signed block on the disk, and is a jump by the same rule. If a used disk has none, it is a step from slot 0.

**Tests.** The two named `a_start_in_a_false_slot_…` in `crates/node/tests/nodes/handle/epochs.rs`.

**Cost.** Such a node that was down for over a quarter of the retention keeps its expired files for a retention's time and an eighth, as one does that catches up by a jump.

Once the node had saved a signed block of the new slot, a restart took it for the true one: see [N-custody15](bug-N-custody15-a-block-of-a-false-slot.md).
