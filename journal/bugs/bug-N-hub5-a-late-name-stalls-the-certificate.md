# N-hub5: no certificate if the peers were told whose round it was over 4 s late

**Who found it.** A tester.

**How it showed.** The other chains began a round 6 s after its block had gone out. `wait=dispersed` then took 6 to over 40 s, though all were up, linked and named.

**The cause.** A node drops a header that it cannot judge after 4 s, and then drops requests for that block's receipt. The proposer sent the header with such a request only once the slot was no longer live,
which on a chain that waits for the certificate is never. And it sent it ever more seldom.

**The fix.** From 3 s after publishing, the header goes with every other request to a peer that has not signed, so every 1.5 s. A collector sends it to its lane-mates when it asks them again.

**Test.** `peers_that_have_not_signed_are_sent_the_header_again_and_again`.

**What it cost.** Up to 32 headers in 1.5 s for each block that has no certificate.
