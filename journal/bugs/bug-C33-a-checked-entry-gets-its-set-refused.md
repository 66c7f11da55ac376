# C33: an entry that passed its check got the whole set refused

**Found by** the test of proofs.

**How it showed.** A region of 261 bytes, or a port with 300 leading zeros, passed `/v1/validators/check`. Every node then refused the set, and the chain halted.

**Cause.** The limit on labels was in the check of a set, and not in that of an entry.

**Fix.** `Validator` owns the limit, and both checks ask it.

**Tests.** `every_entry_that_passes_its_check_is_taken_in_a_set` in `crates/node/tests/nodes/doubted_sets.rs`.

**Cost.** None.
