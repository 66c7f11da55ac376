# N-sets3: validators that had yet to join made the current set behind

**Found by** a tester.

**How it showed.** A joiner with a wrong clock, or joiners of a told chain that knew only their own set, named a slot of that set. The whole current set then signed nothing, and called its slot expired. This came with the fix for [W19](bug-W19-contradicted-and-ready.md).

**Cause.** Over a third of any later set could prove that it had begun, whatever the current set said.

**Fix.** A later set counts only by the clock, once the current one has had 3 s to answer, and only if over two thirds of it agree. It does not count while some of the current set are not ahead, and hold over a third with the node.

**Test.** `joiners_that_are_in_their_own_set_already_do_not_halt_the_one_before`, in `swarm/tests/signing.rs`.

**What is left.** A validator that is alone in its set, or finds nobody else of it, goes by the clocks of two thirds of the next.
