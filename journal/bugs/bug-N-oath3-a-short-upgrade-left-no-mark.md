# N-oath3: an upgrade that saved no block left a record of rounds that was trusted

**Who found it.** A tester, in the mend of N-vow3.

**How it showed.** A node was upgraded, went back to `1192605` before it had saved a block, signed a late round there and lost its guard. Upgraded again, it signed that round again.

**The cause.** An earlier release's segment voided `rounds` only beside a mark of this release's, and the first mark comes with the first segment.

**The fix.** No mark is needed: `rounds` goes whenever an earlier release has made the newest segment.

**Tests.** `nor_does_it_if_this_release_had_made_no_segment`, in the lab's `storage/place.rs`.

**What it cost.** A guard that is lost between an upgrade and the first save costs whole heights (C26).
