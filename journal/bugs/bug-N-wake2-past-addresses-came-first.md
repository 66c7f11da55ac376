# N-wake2: a node that replayed dialled every past address of a peer first

**Who found it.** A tester, in the fix of [N-tool10](bug-N-tool10-two-coming-addresses.md).

**How it showed.** A new follower's chain was at slot 1, and its upstream had changed its address in 20 past epochs. It linked after 80 s, and not 4.

**The cause.** That fix took all coming addresses in order, and to a node that replays all of them are coming.

**The fix.** Of every three dials, one goes to the present address, one to the newest, and one to the next of those between.

**Test.** `a_validator_is_dialled_at_its_present_address_and_at_each_coming_one`, which now asserts that order.

**What it cost.** An address between the two takes up to three times as many dials to find.
