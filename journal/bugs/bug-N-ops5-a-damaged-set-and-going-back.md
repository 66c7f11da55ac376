# N-ops5: after going back to `702784d`, a damaged set hid all later ones

**Found by** a tester.

**How it showed.** A set was damaged, and the chain gave later ones without giving it again. After going back, the node went by the roster's first set. The later files were intact.

**Cause.** `702784d` reads no set after one that is damaged. The empty file that `1192605` left in such a set's place had the same effect.

**Fix.** Once a later set is saved, an empty `SLOT.spare.epoch` takes the damaged file's place. `702784d` does not look at spare files, and so reads the later sets. `1192605` and this release see the gap as before.
A set that is given again goes to the usual name. Deleting the file and leaving nothing would have hidden the gap from `1192605`.

**Test.** `a_damaged_set_hides_no_later_one_from_an_early_release` in `crates/node/tests/nodes/sequence.rs`.

**Cost.** The damaged file is gone. In the lost set's own slots `702784d` goes by the set before, as it did.
