# N-back9: a list from behind NAT that was never whole had its blocks saved again without end

**Who found it.** A tester.

**How it showed.** One of two validators with no address had lost a block. The other was emptied, never became ready, and its disk grew by 0.5 MB a second. It came with the fix of [N-mend7](bug-N-mend7-two-holders-behind-nat.md).

**The cause.** Such a list is begun again every 10 s, and each root was queued again, with the time that it had had left at first.

**The fix.** A root is queued once for each lister.

**Test.** `a_list_from_behind_nat_that_is_never_whole_has_nothing_saved_twice`, in `swarm/tests/errands.rs`.

**What it cost.** Nothing.
