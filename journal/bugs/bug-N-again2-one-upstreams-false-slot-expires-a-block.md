# N-again2: one upstream's false slot makes a follower call the current block expired

**Who found it.** A tester, in the mend of N-api3. `1192605` does not have it.

**How it showed.** A follower's only live upstream was told a slot far ahead. The follower called the certified block of the current slot expired.

**The cause.** A slot was past for a follower's peers if it was so for the upstreams in touch, even if that was one validator.

**The fix.** It takes the last word of every upstream, in touch or not, and there must be two or more.

**Tests.** `the_slot_of_the_only_upstream_in_touch_makes_nothing_expired` and `the_slot_of_its_only_upstream_makes_nothing_expired`, in `follower/tests.rs`.

**What it cost.** For a while, a follower with one upstream never said *expired* while it was far behind. [That is mended](bug-N-api3-a-follower-never-says-expired.md).
