# N-vow2: the second time that a node was outvoted, it passed on the pledge of the first

**Found by** a tester. It came with the third fix for W24.

**How it showed.** A rich validator behind NAT was first with two sets, one after the other. The second time another behind NAT stayed ready, and certified by its old set.

**Cause.** The links between them still had the first pledge. They sent that as they asked for a new one, and each signer's is sent once.

**Fix.** A link's pledge is dropped with its next word, or when the node's own sets change, and only one of a set that the node lacks is passed on. Both kinds of pledge now go one way through the code.

**Test.** `it_is_outvoted_by_each_set_anew_and_while_any_bearer_is_left`, in `swarm/tests/rosters.rs`.

**Cost.** None.
