# N-mend6: the list of a peer that could not read its disk was taken for whole

**Who found it.** A tester.

**How it showed.** A node was emptied while the other holder of 20 supplied blocks could not read its segment. It never asked that one again, and the blocks were lost with its disk.

**The cause.** A list could not say that it was short.

**The fix.** A peer says so in its answer to the greeting, while some custody is unread, or lost and not yet back. It counts as one that is down: it is not waited for, and for ten minutes it is greeted again and asked afresh once it has mended.

**Test.** `a_peer_that_could_not_read_its_disk_is_asked_again`, in `swarm/tests/inventory.rs`.

**What it cost.** A third value in ListEnd, and one greeting a second for each such peer.
