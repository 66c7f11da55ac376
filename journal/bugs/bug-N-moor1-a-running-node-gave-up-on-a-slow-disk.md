# N-moor1: a node that lost its directory while it ran gave up on a slow disk

**Who found it.** A tester, in the attack on the fix of [N-yard2](bug-N-yard2-a-slow-disk-passed-for-a-liar.md), which had left it.

**How it showed.** A directory was deleted under a running node, and the other holder of its 20 supplied blocks took 30 ms for each read. The node was ready without 14 to 20 of them, and replacing the slow disk lost those.

**The cause.** That fix has time only for listers, at a node that has started without its disk. A running node asks for no lists.

**The fix.** For ten minutes after a loss, any link that has lately delivered counts as a slow holder of what was lost.

**Test.** `so_does_one_that_loses_its_directory_while_it_runs`, in `swarm/tests/pace.rs`.

**What it cost.** A liar that claims a lost block which nobody else has, and sends other things, can keep the node unready for those ten minutes.
