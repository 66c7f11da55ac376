# W169: a backup brought back a chain's withdrawn epoch

**Found by** the test of the fixes to retention and sets.

**How it showed.** W82 remained if the chain had given the epoch, or if the peers had since had new disks.

**Cause.** Only a roster's epochs left a mark, and no node copied a peer's.

**What failed first.** Dropping a chain's sets was built, and undone for [L70](bug-L70-a-withdrawal-deletes-the-right-set.md), since a withdrawal named only a slot.

**Fix.** Marks and notes name the set's fingerprint too. A node drops any set that over a third have withdrawn, unless this process was given it, or it was given after the withdrawal.

**Tests.** Its script, `an_old_disk_loses_a_chains_withdrawn_set_…` and `a_withdrawal_names_every_set_and_spares_another_of_its_slot`.

**Cost.** Eight more bytes for each withdrawal in `SetNotes`, and other names for the marks. The start does not wait for the word on a chain's set, so that node needs one more restart, and says so.
