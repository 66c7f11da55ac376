# W145: beyond 200 sets, a wiped node denies retained headers

**Found by** the test of the fixes to sets and clients.

**How it showed.** W124 remains on a chain with over 200 sets in ten minutes.

**Cause.** Peers hold and name only their last 200 sets.

**Fix.** Three limits on outrun sets have become one, of 256, in `Membership::first_with_room`. A node that reaches it tells its peers, who then judge no earlier slot by their own sets.

**Test.** `a_wiped_node_judges_no_header_of_an_outrun_set_that_its_peers_have_no_room_for`, with 410 sets.

**Cost.** One short message on each link for each set beyond the limit.
