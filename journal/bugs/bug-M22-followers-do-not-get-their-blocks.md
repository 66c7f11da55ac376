# M22: followers do not get their blocks

**Who found it.** A tester.

**How it showed.** In four ways. A follower that was away never heard of the blocks of those slots. One whose only upstream proposed many short slots dropped half of them for good. One with a ceiling and three dead upstreams of four took a quarter of that. And no open seat could be taken at an upstream that kept proposing.

**The cause.** A follower took only live blocks and those that a client named, so whatever it missed stayed missed. Its ceiling was divided once, among all upstreams. At a capped upstream, pieces kept the overhead's bucket just below what an unnamed follower's handshake needs.

**The fix.** A follower goes over the retained heights again and again (`follower/gaps.rs`). It asks an upstream, by Sync, for the headers that it lacks, and fetches every block that has a header, four at a time. Upstreams that bring nothing keep a sixteenth of an equal share of the ceiling. Pieces for followers take only from a bucket that is all but full.

**Tests.** `it_asks_for_the_headers_that_it_has_missed_and_then_for_their_blocks`, `a_live_block_that_it_has_dropped_is_asked_for_again`, `it_lists_the_headers_that_its_own_follower_lacks`, `the_one_upstream_that_works_gets_nearly_all_of_a_ceiling` and `pieces_for_followers_leave_enough_for_the_last_handshake_in_line`.

**What it cost.** A new follower downloads the whole retention. It sends one Sync in 2 s while any retained height has no block. An upstream of an earlier release ignores that, so it fills only the gaps whose headers the follower has seen.
