# M13: the newest roots took every search

**Found by** a tester, on unchanged nodes.

**How it showed.** The first blocks of a backlog came last, and a root was never sought again while 64 newer ones were awaited.

**Cause.** Each pass asked for the four newest roots that were due.

**Fix.** `in_turn`, in `recovery/requests.rs`, shares the four places among three lines: roots that some link has yet to be asked for and the others, each by how long they have
been due, and the newest. No line can take another's place, and the first two serve everybody in turn.

**Test.** `no_root_waits_for_long_behind_newer_ones_whether_those_come_or_not`, in `recovery/requests/tests.rs`.

**Cost.** None. There are still 16 searches a second, so a round of over 190 unknown roots takes more than 12 s.

**At a follower** the roots that clients wait for were always asked for in the order of their bytes, and an upstream gave idle followers their shares of its searches. So the first few took every turn.
They now go in a random order, and only followers that search share the turns. Tests: `the_roots_that_clients_wait_for_take_turns_to_be_asked_for_first` and `followers_that_do_not_search_leave_their_turns_to_one_that_does`.
