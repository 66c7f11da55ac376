# N-custody5: after a jump of the slot, no file was deleted for a retention's time

**How it showed.** A node with `retained_slots = 100` was told a slot far ahead, as any node is that has been away. It then kept the files of all later slots too, for 675 s with the default `slot_ms`.
By arithmetic, a chain that makes ten blocks a second would have had 6,750 on the disk, where 117 are promised.

**Cause.** So that a restart can undo a wrong jump ([L8](bug-L8-a-fast-chain-shortens-custody.md)), every file was kept from the first slot that was retained before it, with no last.

**Fix.** Only the slots that could have blocks before the jump are kept. Jumps within an eighth of the retention's time count as one, so a chain that jumps all the time still keeps all that it saves in 675 s.

**Test.** `a_jump_keeps_no_file_of_the_slots_that_follow_it` in `crates/node/tests/nodes/chain.rs`.

**Cost.** None.

**A second reader** lost custody to this fix. A node whose disk was unread at the start guesses slot 0, and finds its blocks of slot 500 later. One wrong first slot then kept only the files of slots 0 to 2, and deleted the rest for good.
Every slot that a jump passes is now kept (`a_restart_undoes_a_wrong_first_slot_…` in `crates/node/tests/nodes/unread.rs`).
