# C30: a search for a certificate outlived its validator set

**Found by** the test of signing.

**How it showed.** A node was paused for 2 s while a client waited for a certificate, and the set of that block expired. It aborted.

**Cause.** `Live::keep_sets` dropped the set's overlay. The search ended only at the next housekeeping, and an answer that came first asked that overlay.

**Fix.** `keep_sets` ends the searches first, as it does the transfers. Nothing else keeps a set and asks its overlay.

**Tests.** `a_search_for_a_certificate_ends_with_its_validator_set` in `crates/live/src/router/tests/epochs.rs`.

**Cost.** None.
