# M13: the newest roots took every search

**Found by** a tester, on unchanged nodes.

**How it showed.** The first blocks of a backlog came last, and a root was never sought again while 64 newer ones were awaited.

**Cause.** Each pass asked for the four newest roots that were due.

**Fix.** `in_turn`, in `recovery/requests.rs`, shares the four places among three lines: roots that some link has yet to be asked for and the others, each by how long they have
been due, and the newest. No line can take another's place, and the first two serve everybody in turn.

**Test.** `no_root_waits_for_long_behind_newer_ones_whether_those_come_or_not`, in `recovery/requests/tests.rs`.

**Cost.** None. There are still 16 searches a second, so a round of over 190 unknown roots takes more than 12 s.
