# N-api3: a follower that is far behind never says expired

**Who found it.** A tester.

**How it showed.** A follower in slot 0, with upstreams in slot 500, said "ask again" for ever of a block of slot 5. A validator said expired.

**The cause.** Only validators' words on the slot were looked at, and a follower has none.

**The fix.** Each upstream passes on the slot that validators with over a third of the stake have reached, and the earliest of those counts. An upstream's own slot
[may be false](bug-N-again2-one-upstreams-false-slot-expires-a-block.md), so it counts only from an earlier release, and if there are two.

**Tests.** `one_that_is_far_behind_…` (two), in `follower/tests.rs`.

**What it cost.** Nothing.
