# L79: full disks made a sound node delete a set that nobody had withdrawn

**Found by** the test of the operator's tools.

**How it showed.** Two of four nodes had full disks at a reload, and restarted with the old roster. They told peers that the new epoch was withdrawn, and a third node deleted it.

**Cause.** A set was marked as taken before its file was written, and a mark with no file means a withdrawal.

**Fix.** The mark is made only once the file exists.

**Test.** `test_full_disks_and_an_old_roster_withdraw_no_epoch`.

**Cost.** One more sync of the directory for each new set.
