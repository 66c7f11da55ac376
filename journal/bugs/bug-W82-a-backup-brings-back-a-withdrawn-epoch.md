# W82: a backup brings back a withdrawn epoch

**Found by** the test of the operator's tools.

**How it showed.** A restored node signed in another's turn, and was then outvoted until the epoch's file was deleted.

**Cause.** A withdrawal leaves no trace, and a start takes every set on the disk.

**Fix.** A roster's later epochs leave the mark `SLOT.taken`. A node that starts with the mark and without the set tells its peers that the set is withdrawn.
If over a third say so of a set that only a node's disk has, that node signs nothing in its slots, and deletes its file. `swell run` then starts again before it answers any client.
Peers that merely lack the set prove nothing, since they may yet be given it. So an old roster that is put back still withdraws nothing.

**Test.** `an_old_disk_loses_an_epoch_that_over_a_third_have_withdrawn`.

**Cost.** A start with such a set delays the API by up to 3 s. If the peers speak only later, the status asks for a restart.
