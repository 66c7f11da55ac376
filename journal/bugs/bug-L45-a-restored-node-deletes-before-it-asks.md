# L45: a restored node deleted the only copy before it had asked its keepers

**Found by** the test of the operator's procedures.

**How it showed.** A backup had a supplied block, whose pin was renewed later. The restored node could not reach its peers for 3 s, deleted the block by the old pin, and then learnt that it owed it.

**Cause.** Deletion did not wait for the keepers.

**Fix.** That of L41: nothing that a start finds is deleted until the keepers have answered, or any lost pin would have ended.

**Tests.** L41's, and `tests/run --bug L45`.

**Cost.** That of L41.
