# S47: a key that leaves its shared guard signs a slot that only etcd has

**Found by** the tests of the shared guard, and listed as a known issue.

**How it showed.** A guarded host was cut off, and its chain went on by four slots. It signed the last. The key then left etcd, and its next host signed that slot again.

**Cause.** A guarded process needed no peer to sign, so no voter knew how far it had come.

**Fix.** [Claims](../one-claim-for-a-slot.md).

**Test.** `test_a_key_that_leaves_its_guard_…` in `tests/regressions/signing/test_operating_spares.py`.

**Cost.** That of S45.
