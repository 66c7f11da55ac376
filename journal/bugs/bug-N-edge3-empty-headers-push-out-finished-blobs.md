# N-edge3: headers of blobs that never come push out others' finished blobs

**How it showed.** By reading, and then in the test. A proposer that announces 128 blobs and sends none had every other slot's blob dropped as soon as it
was finished, so that peers could not get it from this node.

**Cause.** Memory chose finished blobs before it looked at which slot had the most.

**Fix.** It looks at that first.

**Test.** `swarm::tests::own_blobs::headers_of_blobs_that_never_come_…`.

**Cost.** When memory is full, the slot with the most blobs may lose an unfinished one while another keeps a finished one.
