# N-doctor1: `doctor` blamed the firewall for a peer that had just started

**Found by** a test that failed now and then. At first that test was made to try again, which hid the bug. It is as it was.

**How it showed.** `doctor` said "no answer" of a running peer, and in a small network exited with 1.

**Cause.** It waited 2 s. A node that has just started or published may afford no handshake for 6 s.

**Fix.** It tries a silent address four times.

**Test.** `the_doctor_does_not_fail_a_peer_that_is_silent_for_as_long_as_its_cap_can_make_it` in `crates/swell/tests/cli/sets.rs`.

**Cost.** With silent peers it takes 8 s, and about 25 s if a third of 1,000 are.
