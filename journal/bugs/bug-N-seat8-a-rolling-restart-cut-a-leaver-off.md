# N-seat8: a rolling restart left a leaver with no links

**Who found it.** A tester.

**How it showed.** By the clock, four validators restarted in turn. A leaver that had kept its address then had no links, and was not ready until its client made a get.

**The cause.** That of [N-seat5](bug-N-seat5-a-moved-leaver-stopped-dialling.md).

**The fix.** A leaver with no links tries the members again, as one with no address does, until it has one.

**Test.** `a_leaver_dials_again_those_that_were_down_and_all_of_them_if_its_address_is_taken`, in `swarm/tests/pace.rs`.

**What it cost.** A few dials, each with its backoff.
