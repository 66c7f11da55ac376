# N-seat3: a node behind NAT was never outvoted on settings by others behind NAT

**Found by** a tester.

**How it showed.** Stakes of 10, 62, 14 and 14, the first two behind NAT. The first had a lower `max_block_bytes`. It stayed ready, and said *missing* of a certified block.

**Cause.** Only the settings of those that it had heard itself were weighed.

**Fix.** It sends a [challenge](bug-N-oath4-a-set-too-many-behind-nat.md) about settings to each link that its own do not suit. The answers count on both sides, since settings change one node at a time.

**Test.** `the_settings_of_those_behind_nat_are_weighed_on_both_sides`, in `swarm/tests/challenges.rs`.

**Cost.** One more optional message, with the same bounds. None is sent while settings agree, or where all can be reached. Earlier builds skip it, and are not heard in this way.
