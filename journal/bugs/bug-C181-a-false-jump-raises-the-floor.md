# C181: a chain's false jump raises etcd's floor for good

**Found by** the test of signing.

**How it showed.** A block was certified in slot 100,000. The chain came back to slot 7, and the floor stayed at 99,896. The node was ready.

**Cause.** The floor followed the certified slot, over all the free slots before it.

**Fix.** The floor rises only to just above a deleted claim, and passes a long gap only once 1,024 claims beyond it have expired. A floor beyond the live slots makes the node unready.

**Test.** `test_a_key_signs_again_after_…` in `tests/regressions/signing/test_false_slots_on_etcd.py`, and those of `etcd/pruning.rs`.

**Cost.** A key with rare turns keeps about 200 kB in etcd.
