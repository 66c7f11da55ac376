# N-carry1: a backlog from behind NAT came at a quarter of the link's pace

**Who found it.** A tester, in M17's fix.

**How it showed.** Of twelve blocks of 2 MB on 10 Mbps, the first came after 17 to 24 s and the last after 76. The holder sent 85 MB for 24.

**The cause.** Every root that was stuck got a new carrier every few seconds, and each carrier fetched all of its blocks at once. They shared the holder's one uplink, so all roots stayed stuck.

**The fix.** All roots go to the same carrier, which fetches two at a time. While it brings something, it is given only the four oldest, and another is added ever more seldom.

**Tests.** `a_backlog_goes_to_one_carrier_while_that_brings_something_and_the_oldest_roots_go_first` and `a_carrier_fetches_two_of_an_askers_blocks_at_a_time`.

**What it cost.** A carrier that lies, and sends a little, is followed by another after 6 s, and not 4.
