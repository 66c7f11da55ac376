# L14: a restart dropped a confirmed set once the roster had a later epoch

**Found by** an outside tester. It reproduced on `1192605`.

**How it showed.** `POST /v1/epochs` removed a validator from slot 11, with 204 everywhere. The operator added an epoch at slot 5,000 and restarted the nodes. The removed validator published again.

**Cause.** Sets had two sources. A start read from the disk only those that followed the builder's last, and noted no gap for the others.

**Fix.** All sets make one sequence, by first slot (`node/src/driver/sets.rs`). The protocol can now take an epoch between two that it has, so a reload merges as a start does,
the chain may give a set before one of the roster, and a damaged set is a gap that holds nothing back. If the builder and the disk differ on a slot's keys, stakes or turns,
the disk's set stays, the status names the conflict, and the node signs nothing there.

**Tests.** `crates/node/tests/nodes/sequence.rs`, and `the_rosters_sets_and_the_chains_are_merged_in_any_order` in `crates/swell/tests/cli/sets.rs`.

**Cost.** An epoch that was taken can no longer be corrected by editing the roster and restarting: its file must be deleted too. That is not so for addresses, or for the set of slot 0.
