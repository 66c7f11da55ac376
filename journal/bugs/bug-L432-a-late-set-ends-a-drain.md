# L432: after a late set, a leaver's drain ended without its blocks

**Found by** the test of the operator's tools, on real processes.

**How it showed.** A set that replaced all validators was given over a retention after its first slot. Each leaver was at once *safe to wipe*, though nobody else had the blocks that it had certified seconds before.

**Cause.** The drain left out the blocks of slots by which the node had left, as only fetched. It judged that by the present sets, and the receipts were signed under the earlier ones.

**Fix.** Only blocks of later slots than that in which this process learnt of its leaving are left out.

**Test.** `tests/run --bug L432`.

**Cost.** A leaver that has restarted since it fetched such a block waits in its drain until the block expires.

**What is left.** Peers do not admit such a leaver, so its blocks cannot be fetched from it, and its drain ends only when they expire.
