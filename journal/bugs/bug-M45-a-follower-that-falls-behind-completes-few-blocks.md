# M45: a follower that falls behind completes few blocks (open)

**Found by** a test of [backlogs](../backlogs-under-load.md) on real nodes.

**How it showed.** A follower's upstreams could spare a little less than live blocks needed, and its client asked for 30 old blocks. In 30 s it received 9.5 MB and completed 2 MB, with at most two live blocks. With no old blocks it completed 21 live ones. A third upstream did not help. All blocks came once the chain stopped.

**Cause.** This is from reading. With 16 blocks open at an upstream, each new one stops the one that gained longest ago, and `forget_unasked` drops that one's chunks. Old and live blocks share the link, so few end before that. Release 2e02cc78 completed 19 live blocks, and no old one.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
