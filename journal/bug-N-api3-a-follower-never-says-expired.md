# N-api3: a follower that is far behind never says expired

**Who found it.** A tester.

**How it showed.** A follower in slot 0, with upstreams in slot 500, said "ask again" for ever of a block of slot 5. A validator said expired.

**The cause.** Only validators' words on the slot were looked at, and a follower has none.

**The fix.** The earliest slot of its upstreams counts in the same way, so one honest upstream is enough to prevent a false answer.

**Tests.** `one_that_is_far_behind_learns_from_all_its_upstreams_that_a_slot_has_expired`, in `follower/tests.rs`.

**What it cost.** Nothing.
