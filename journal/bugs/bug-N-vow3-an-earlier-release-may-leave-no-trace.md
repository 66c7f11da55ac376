# N-vow3: after going back a release, a lost guard still freed a signed round (narrowed)

**Who found it.** A tester, in the mend of N-keep14.

**How it showed.** A node went back to `1192605`, signed a late round that only an absent peer saw, lost its guard, and was upgraded. It signed that round again.

**The cause.** `rounds` was deleted only if the guard was damaged and that release had made a segment. But it may have written the guard again as it refused a turn, or have saved nothing.

**The fix.** A segment of that release is enough, whatever the guard is like.

**A second fix.** `1192605` does leave a trace without saving: it writes `slots` at each start. That file now ends in a word which it skips and drops, and `rounds` goes if the word is missing.

**What is left.** If its segments and its `slots` are lost too, or it is `702784d` and saved nothing, the directory is just that of a node which never went back and has lost its guard.
Trusting `rounds` in neither would halt a chain at every lost guard (C26). So the guide again says to delete the file on going back.

**Tests.** `nor_does_one_that_the_earlier_release_has_written_again` and `known_issue_n_vow3_…`, in the lab's `storage/place.rs`, and `a_lost_guard_frees_no_round_once_…`, in the store's `course.rs`.

**What it cost.** A guard that is lost just before an upgrade costs whole heights (C26).
