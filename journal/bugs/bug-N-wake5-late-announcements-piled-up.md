# N-wake5: late announcements piled up on a follower's link

**Who found it.** A tester, in the mend of N-tail1.

**How it showed.** An upstream caught up with 800 headers while its follower's path was down for 10 s. It closed the link as clogged.

**The cause.** The brake went by the memory that waiting messages take, and an Announce counts as none.

**The fix.** It goes by their number.

**Tests.** `late_headers_do_not_pile_up_on_a_link_that_takes_none`, in `serving/tests.rs`.

**What it cost.** Nothing.
