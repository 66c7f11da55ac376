# C185: after a key leaves etcd, its spare takes no handover

**Found by** the test of signing.

**How it showed.** The active host stopped cleanly, and the other said `key_is_guarded`.

**Cause.** Its disk kept the guarded role, which gets no ticket.

**Fix.** A guarded disk becomes a spare when it yields to an unguarded process that has the key.

**Test.** `test_a_spare_takes_over_after_…` in `tests/regressions/signing/test_yielding.py`.

**Cost.** None.
