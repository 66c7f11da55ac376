# W49: a roster that is cut short

**Found by** the test of earlier leads.

**How it showed.** A copy that ended within an epoch made the node a set of one, which signed in others' turns.

**Cause.** TOML has no end mark.

**Fix.** Each epoch but the first is written between two comments, and a file that ends between them is refused. A count or a fingerprint would have broken edits by hand, and a new field earlier readers. The first epoch, which a restart can put right, and epochs that have no comments are not protected.

**Test.** `reloads::no_cut_of_a_roster_changes_a_later_epoch_but_an_edit_may`.

**Cost.** An edit must keep the last comment.
