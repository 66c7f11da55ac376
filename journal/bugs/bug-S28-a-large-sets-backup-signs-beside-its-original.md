# S28: a large set's backup signs beside its original

**Found by** the second test of grants.

**How it showed.** Above 128 validators, a stopped node's backup signed on another host although every peer said that the key was held.

**Cause.** A file from a clean stop never counts as a copy, so `Sampled` ignores the peers.

**Fix.** Every copy heeds its witnesses, as an empty directory does.

**Test.** `in_a_large_set_the_backup_of_a_stopped_node_…` in `crates/signing/tests/signer`.

**Cost.** None if it is the latest.
