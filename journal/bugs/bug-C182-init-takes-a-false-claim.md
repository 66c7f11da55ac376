# C182: `guard init` sets the floor above a false slot

**Found by** the test of signing.

**How it showed.** A key had once signed a day ahead. After a restore, `init` set the floor a day ahead, and refused any nearer one.

**Cause.** Every claim and every recorded slot counted for the floor.

**Fix.** A slot far ahead of the chain raises no floor, and is refused by an entry of its own.

**Test.** `test_a_guarded_key_that_once_…` in `tests/regressions/signing/test_false_slots_on_etcd.py`, and those of `guards/floor.rs`.

**Cost.** None.
