# N-final4: a long list from behind NAT hid the supplied blocks at its end

**Who found it.** A tester, in the fix of [N-reach7](bug-N-reach7-too-few-links-vouch-for-a-block-over-the-limit.md).

**How it showed.** The limit was lowered below 1,000 retained blocks, with 150 ms each way. A validator with no address was restored from a backup, and was ready after 63 s with none of ten supplied blocks. Emptying their holder then lost them.

**The cause** (by reading). Such a list now has every block over the limit, six to a round trip and in order of slots, so stand-ins come last. It is waited for during 60 s in all.

**The fix.** An answer that passes a block over the limit which the asker knows uses none of the 60 s.

**Test.** `a_long_list_of_blocks_over_the_limit_does_not_hide_a_supplied_one`, in `swarm/tests/errands.rs`.

**What it cost.** While such blocks are retained, a restart behind NAT waits for the whole list, and a liar can add the wait for one answer for each of them.

**What it left** was [N-end1](bug-N-end1-a-long-hidden-list-at-an-emptied-node.md).
