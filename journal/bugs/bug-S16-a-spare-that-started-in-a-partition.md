# S16: a spare that started during a partition signed beside its twin

**Found by** the fix of S1.

**How it showed.** Both processes signed every slot for as long as the partition lasted.

**Cause.** A process that had not met a twin needed no peer.

**Fix.** Every process needs the [grants](../grants.md) of a quorum, which are leases. A successor waits them out.

**Tests.** `a_spare_that_starts_during_a_partition_…` in `crates/signing/tests/signer/grants.rs`. The script `twins/random_partitions_…` had 39 slots signed twice, and now has none.

**Cost.** A proposer with no quorum stops after 20 s, and a new host waits up to 22 s.
