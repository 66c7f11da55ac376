# N-vow5: leapt clocks still expired the present, if they answered first

**Found by** a tester. It is what the fix for [N-sign5](bug-N-sign5-two-clocks-of-five-expired-the-present.md) had left.

**How it showed.** Beside two leapt clocks of five, a node said *expired* of the current slot just after its own restart, and while a peer with the right time restarted.

**Cause.** Those that were not ahead counted only once they had answered, and only while they were linked.

**Fix.** A last word stands without its link. For 3 s after the first answer, those that have yet to answer count as not ahead.

**Test.** `nor_do_they_by_answering_first_…`, in `swarm/tests/readiness.rs`.

**Cost.** A node that starts with a slow clock says `catching_up` of an old block for up to 3 s, while over a third of the stake have not answered.
