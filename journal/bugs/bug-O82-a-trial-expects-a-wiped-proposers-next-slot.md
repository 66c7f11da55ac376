# O82: a trial expects a wiped proposer's next slot

**Found by** the conformance trial `proposers`, which failed once on a quiet machine.

**Cause.** It kills and wipes a proposer within 0.3 s, while six slots pass. On a fast machine the kill can fall in the last. The wiped node then skips the next slot, as [claims](../../docs/guarantees.md#claims) require, and the trial asked it to publish there.

**Fix.** The other nodes play one more slot first. Every node must still publish in the one after it.

**A lead.** The node said that it was ready, though that slot was taken.
