# N-jumps2: a clock that stays ahead deleted the sets of the true slots

**How it showed.** In the random history of seed 910244, once the model no longer excused deleted sets. A clock was far ahead for 124 slots of running time, in which the chain gave sets for the true slots.
After a restart with a right clock, the set in force was gone. The node [knew of the gap](bug-N-custody34-a-start-before-its-sets.md), and said so.

**Cause.** A clock's leap counts once it has lasted a retention, and a set has no lease of its own. A lease would not cover a set that has been in force for longer.

**Fix.** Sets go in order, and a chain may give only 16 future ones. So whatever the clock says, the set in force is among the last 17. A node by the clock keeps the last 16 sets before the oldest that it uses, and up to 256 while they have at most 25,000 seats.
It holds them in memory too, and writes any whose write had failed. Otherwise the set before such a one would stay, and be used in its slots.

A clock that is put right without a restart finds no epoch for its slot. The node then refused to publish as if out of turn, and showed no fault. It now counts as lacking the set, and its status asks for a restart.

**Limits.** The sets that stay have at most 25,000 different keys, since every epoch has a table of all the keys before it. So fewer than 16 stay if each brings over about 1,000 new keys. Sets beyond these bounds are deleted and marked as before.
Slots that are older than the set in force may be among those.

`known_issue_n_jumps2_…` shows it with three sets of 8,400. A higher limit was not tried: 17 sets can have 170,000 keys, and to load them all would pass the bound on those tables.

**A bug of the first fix.** The spared keys counted towards the 50,000 of the next process. With 10,000 new keys in each set, a restart had no room for the next set, and only the writing of a set deletes any. So the node was refused that set for good.
A start by the clock now has room for up to 25,000 keys more, as far as they are only in expired sets. Test: `the_sets_that_a_clock_has_passed_leave_…`.

**Cost.** So many more sets on disk and in memory: 256 of up to 97 validators, 25 of 1,000, or 16 of 10,000. Each start loads them, and its first `set_validators` syncs them again.

**Tests.** `a_clock_that_is_ahead_for_a_retention_…` and `only_the_last_256_sets_…` in `crates/node/tests/nodes/chain.rs`, `a_set_that_a_false_clock_has_passed_…` in `unread.rs`, and `fewer_sets_are_spared_…`. The model no longer excuses a clock.

## Mended

No set is deleted because of the time any longer. The disk keeps the last 4,096, and a start reads only those near its slot and its custody. Others are read when a slot
needs them, from either side ([the sequence](bug-L14-a-later-epoch-hides-a-confirmed-set.md)). That replaces what is told above. It costs disk: 150 bytes for each validator of each set.

**Tests.** `a_false_clock_deletes_no_true_set_however_many_keys_they_have` in `crates/node/tests/nodes/chain.rs`, and `the_disk_has_the_last_4096_sets_…` in `sequence.rs`.
