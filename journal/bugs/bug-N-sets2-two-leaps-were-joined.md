# N-sets2: two wrong clocks cost every turn up to the nearer

**Found by** a tester.

**How it showed.** A validator's clock had been a day ahead for three turns, and once an hour ahead. After a plain restart it lost every turn of that hour. This came with the fix for [W16](bug-W16-a-warning-named-no-slots.md).

**Cause.** A trace's gaps were weighed by their distance from its newest header. So the little gaps within the furthest future outweighed all others, and the hour was joined to the present.

**Fix.** Gaps are weighed by their distance from the current slot. The one that it is in is never joined.

**Test.** `so_does_a_second_leap_that_is_nearer_whether_or_not_this_node_leapt_too`, in `catalog/sync/traces.rs`.

**Cost.** With over three false futures still to come, the turns between two of them are lost after a restart.
