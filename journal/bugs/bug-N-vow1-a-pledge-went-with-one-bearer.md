# N-vow1: a pledge went with the last link to bring it

**Found by** a tester.

**How it showed.** A validator behind NAT was outvoted by another, whose pledge three links had brought. One of those stopped. The node was ready for good, and certified by its old set.

**Cause.** A pledge was kept with one bearer, and each copy replaced that. The other bearers had sent it, and did not again.

**Fix.** Each link's pledges are kept, 112 at most, and a signer counts once while any of its bearers stands.

**Test.** `it_is_outvoted_by_each_set_anew_and_while_any_bearer_is_left`, in `swarm/tests/rosters.rs`.

**Cost.** A few kB for each link that brings pledges.
