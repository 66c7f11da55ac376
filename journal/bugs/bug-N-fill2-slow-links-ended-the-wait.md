# N-fill2: on slow links an emptied validator behind NAT gave up on blocks that were coming

**Who found it.** A tester, in the attack on the fix of [N-back2](bug-N-back2-lost-blocks-were-not-sought-behind-nat.md), which brought it.

**How it showed.** With 12 blocks of 4 MB and uplinks of 10 Mbps, it was ready with 4, and the next wipe lost the rest.

**The cause.** Four blocks shared a turn of 6 s whatever their size, and it ended even while a carrier was bringing one.

**The fix.** No turn runs down while one of them is coming, for up to two minutes after the last has come.

**Test.** `blocks_that_each_take_longer_than_a_turn_are_all_waited_for`, in `recovery/afar.rs`.

**What it cost.** A liar that drips one block holds up the others for those two minutes.
