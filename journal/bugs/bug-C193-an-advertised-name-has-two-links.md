# C193: only one address of each family in an advertised name is signed

**Found by** the test against etcd and field reports.

**How it showed.** A name had the addresses of both uplinks. When the lower one failed, the node had no quorum.

**Cause.** The look-up kept the lowest address of each family.

**Fix.** Further addresses fill the room that the entries leave in the record.

**Test.** `test_both_addresses_of_…` in `tests/regressions/operation/test_names.py`, and one in `advertise.rs`.

**Cost.** None.
