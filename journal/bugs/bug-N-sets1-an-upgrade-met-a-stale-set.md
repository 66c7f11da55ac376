# N-sets1: an upgrade took a stale set's file for a conflict

**Found by** a tester.

**How it showed.** Under `1192605` an epoch had been reloaded, and then corrected in the roster with a restart, as its `doctor` advised. Every node that was upgraded went back to the first version, and signed nothing. It came with the fix of [L14](bug-L14-a-later-epoch-hides-a-confirmed-set.md).

**Cause.** The earlier release let the roster overrule the file, and left that as it was.

**Fix.** The first start of this release in a directory does the same, writes the roster's sets, and then leaves the empty file `sets.merged`. Only from then on is a difference a conflict.

**Test.** `a_set_that_an_earlier_release_let_the_roster_overrule_does_not_come_back` in `crates/node/tests/nodes/sequence.rs`.

**Cost.** At that one start a roster can still replace a confirmed set of the same slot, as it could before.
