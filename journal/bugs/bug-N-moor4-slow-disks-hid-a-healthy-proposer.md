# N-moor4: beside two slow disks, an emptied node never got a healthy proposer's blocks

**Who found it.** A tester, in the fix of [N-yard2](bug-N-yard2-a-slow-disk-passed-for-a-liar.md), which brought it.

**How it showed.** Reads at two of four validators took 200 ms, or hung. An emptied node lacked about 20 of 90 blocks for minutes. Before that fix it was ready in 13 s.

**The cause.** A proposer refuses an asker that other holders reach, until that has drawn on it for 3 s with no pause of 4 s. Fetches that went one at a time were 30 s apart.

**The fix.** A block that several have listed goes one at a time only after five fetches, which are as they were. The node is ready in 15 s.

**Test.** `blocks_that_several_have_listed_do_not_wait_…`, in `swarm/tests/pace.rs`.

**What it cost.** Where all listers are slow, three more fetches of each block fail before they take turns.
