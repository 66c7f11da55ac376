# N-call3: followers of a validator that proposes often fell ever further behind

**Who found it.** A tester. It is what was left of M22.

**How it showed.** With 20 kB in every slot of 100 ms, eight followers of the proposer lost half of the blocks for good, on idle links.

**The cause.** Most of them must wait 6.2 s for each block's cap to end. A follower had 16 requests open, and dropped the oldest for the newest: just the one whose turn came next.
So all blocks came as gaps. The messages for that shared the capped upstream's 21 kB/s, and its disk read one small block for one follower in each tick.

**The fix.** A follower asks for eight of its upstream's own blocks at a time, and the others wait in order. A block whose cap has ended pays for control on a follower's link, as others' blocks [now do](bug-N-call5-followers-control-shared-the-cap.md).
Followers that need the same chunks share a read, and a tick's 512 kB may be several reads.

**Tests.** `they_have_each_block_soon_after_its_cap_has_ended`, in `follower/tests/proposer.rs`.

**What it cost.** Once eight blocks wait for their caps, the later ones wait too, even if one could have been afforded at once. Such a follower stays 6.2 s behind.
