# N-seat4: a leaver on another port served only four validators

**Who found it.** A tester.

**How it showed.** One key of ten was replaced in place, and the leaver was restarted on another port, as the guide says. Five validators said *missing* of blocks that only it held.

**The cause.** The roster still gave it an address, so it made only an outsider's four links. The others dialled the joiner.

**The fix.** A leaver whose address a later set gives to another key links as one with no address does: to all of a set of up to 128.

**Test.** `a_leaver_dials_again_those_that_were_down_and_all_of_them_if_its_address_is_taken`, in `swarm/tests/pace.rs`.

**What it cost.** Those links, for a retention.
