# N-more2: the bare slot of 1192605 still backed a replay

**Who found it.** A tester, in the mend of N-age5.

**How it showed.** A follower deleted a confirmed supply in a replay, though a validator had told it that the chain was 400 slots further.
Either that validator had died since, or another upstream was a follower of `1192605`.

**The cause.** A bare slot counted where no upstream in touch gave more, and was passed on as if a validator had backed it.

**The fix.** A bare slot backs nothing, and is not passed on. It only raises the slot for which a block is owed.

**Tests.** `upstreams_of_an_earlier_release_back_no_height_…` and `nor_do_they_once_the_upstream_that_was_further_has_gone`, in `follower/tests.rs`.

**What it cost.** Disk, while all its upstreams run an earlier release: [N-age6](bug-N-age6-nothing-is-deleted-in-a-mixed-network.md).
