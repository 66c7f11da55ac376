# N-keep14: after going back a release, a lost guard could free a round that was signed

**Who found it.** Reading the documents, which asked for one more file to be deleted on going back than had been promised.

**How it showed.** A node goes back to `1192605`, signs a late round there, loses its guard, and is upgraded again. It would sign that round again.

**The cause.** That release does not keep `rounds` up. Only an intact guard showed what it had signed.

**The fix.** A start deletes `rounds` if an earlier release has made a segment since this one last did. [N-vow3](bug-N-vow3-an-earlier-release-may-leave-no-trace.md) is what that leaves.

**Tests.** `a_lost_guard_frees_no_round_that_an_earlier_release_may_have_signed_since`, in the lab's `storage/place.rs`.

**What it cost.** That node then skips whole heights, as with both files lost (C26).
