# N-jumps13: a new node that is given a false slot deletes the sets of the true ones

**How it showed.** By reading, and then by script. A node with a new directory was given a `Builder::slot` far ahead, and then the sets of the true slots. Restarted in the right slot at once, it lacked them.
Their mark is there, so it signs nothing in their slots and says why, until the builder is given them.

**Cause.** A new directory has no files to keep, so its first jump keeps no slot. But sets stay only while some jump keeps one.

**What was tried.** That jump was made to keep slot 0, once the chain gave a set that began a jump's length before the node's slot. The sets then stayed for a retention's time, and went after it.
But it broke `a_restart_after_a_false_jump_has_every_set_though_…`, where a new node in the true slot 140 is given the sets of slots 10 and 20, and must delete the first. A node whose true slot is 15 hears just the same.
To keep only sets that are several retentions old would narrow the bug. That was not tried.

**Test.** `known_issue_n_jumps13_…` in `crates/node/tests/nodes/chain.rs`, which is expected to fail.

## Mended

No set is deleted because of the time any longer. The disk keeps the last 4,096, and a start reads only those near its slot and its custody. Others are read when a slot
needs them, from either side ([the sequence](bug-L14-a-later-epoch-hides-a-confirmed-set.md)). That replaces what is told above. It costs disk: 150 bytes for each validator of each set.

**Tests.** `a_new_node_that_is_given_a_false_slot_keeps_the_true_sets` in `crates/node/tests/nodes/chain.rs`, and `the_disk_has_the_last_4096_sets_…` in `sequence.rs`.
