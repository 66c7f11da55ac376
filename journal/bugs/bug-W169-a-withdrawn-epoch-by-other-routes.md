# W169: a backup brought back a chain's withdrawn epoch (open)

**Found by** the test of the fixes to retention and sets.

**How it showed.** W82 remained if the chain had given the epoch, or if the peers had since had new disks.

**Cause.** Only a roster's epochs left a mark, and no node copied a peer's.

**Why it is open.** New disks now copy the last withdrawal. Dropping a chain's sets was built too, and undone for [L70](bug-L70-a-withdrawal-deletes-the-right-set.md). A withdrawal would have to name the set's fingerprint.

**Test.** Its script and `known_issue_w169_…`, which are expected to fail.
