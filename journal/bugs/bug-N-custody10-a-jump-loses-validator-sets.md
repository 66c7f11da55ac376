# N-custody10: a set that was given after a false jump deleted those that a restart needs

**How it showed.** A real node with `retained_slots = 100` had the sets of slots 20 and 150, and was in slot 140. It was told a slot far ahead, and then given the set of slot 160.
After a restart in slot 141 it went by the set of slot 0, with no sign that one was missing.

**Cause.** Each new set deletes the files of those that have expired. A jump kept [custody's files](bug-L8-a-fast-chain-shortens-custody.md) for a restart, but not these.

**Fix.** While a jump keeps slots, the set of the first of them stays on the disk, with all later ones.

**Test.** `a_restart_after_a_false_jump_has_every_set_…` in `crates/node/tests/nodes/handle/epochs.rs`.
`sets_survive_a_restart_…` expected a set to be deleted just after two jumps. It now reaches the same slots in shorter steps, and asserts the same.

**Cost.** After a jump, old sets stay until one is given a retention's time later.
