# C183: a false slot from before etcd looks like a restore

**Found by** the test of signing.

**How it showed.** A key that had signed a day ahead moved to etcd, signed one slot, and then said that etcd lacked slot 86,400.

**Cause.** The audit took the guard file's highest slot.

**Fix.** It takes the highest that is not beyond the live slots, and `init` writes an entry for the false one.

**Test.** `test_a_key_that_once_had_…` in `tests/regressions/signing/test_false_slots_on_etcd.py`.

**Cost.** None.
