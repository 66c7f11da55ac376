# C80: one oversized header withholds the list of a live slot

**Who found it.** The test of the fixes to expiry.

**How it showed.** One validator published a block over the others' limit. They gave 503 for the list of that slot for as long as it was live.

**The cause.** The doubt ended only once the slot was closed, which a live slot never is.

**The fix.** In a live slot it ends once a quorum's lists lack the header, each begun since the doubt. A refused request has those lists read.

**Tests.** `a_header_over_the_limit_withholds_a_live_slots_list_only_until_a_quorum_lacks_it`.

**What it cost.** One more reading of lists. A follower whose upstream vouches for such a header still gives 503.
