# N-hist1: a header from the disk was judged for good while its set was unread

**Who found it.** A random history.

**How it showed.** A node started while its disk failed to read a set. It later served that set's blocks, but `/header` called those of joiners missing.

**The cause.** Their signers were not in the earlier set, so the headers were taken for superseded. The true set named no proposer for those old rounds, and so changed nothing.

**The fix.** When a set comes, such a header stands if its signer is a member and its round has no name, as it would at a start.

**Test.** `a_joiners_header_from_the_disk_stands_once_its_set_has_been_read`, in `swarm/tests/refill.rs`.

**What it cost.** Nothing.
