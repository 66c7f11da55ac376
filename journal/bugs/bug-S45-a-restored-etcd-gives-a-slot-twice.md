# S45: a new disk or a spare signs a slot again after etcd is restored

**Found by** a reading of the journal, and shown by the test of one signature.

**How it showed.** A guarded host signed a slot and was killed. etcd was restored to a backup from before that slot. A new disk, or a spare, signed the slot again, and in one case the first block had a certificate.

**Cause.** Only a disk that had signed the slot could notice the restore. Any other went by the answer of one peer.

**Fix.** [Claims](../one-claim-for-a-slot.md). A guarded process needs its votes too.

**Test.** `test_a_restored_etcd_…` in `tests/regressions/signing/test_lost_records.py`.

**Cost.** A successor cannot tell a restored etcd from one whose holder never published. So it always skips the slots that a crashed host had claimed, and needs most of its voters.
