# C184: an enrolment under a wrong clock stops the key

**Found by** the test of signing.

**How it showed.** The first guarded start had a clock that was a day ahead. With the right clock, every publish was refused.

**Cause.** The enrolment withheld all slots up to the false one, and nothing cut it back.

**Fix.** It is corrected as a disk's past is, once peers support the node's slot, and stored again.

**Test.** `test_a_key_signs_after_a_first_…` in `tests/regressions/signing/test_false_slots_on_etcd.py`.

**Cost.** None.
