# N-tool5: a region that was put right in the roster outvoted the first node to restart

**Who found it.** A tester.

**How it showed.** A misspelt region was corrected among eight validators, or an address was given to one that had none. The first node to restart was never ready, and lost its turn.

**The cause.** The documents allowed that, and the roster's set replaced the disk's. But the lanes are dealt by regions and by who has an address, so it had another fingerprint than its peers'.

**The fix.** A set that would have another fingerprint no longer replaces the one that was taken. The node goes on with that, and its log and `doctor` say that the change needs a new epoch. The documents are put right.

**Test.** `a_roster_that_would_deal_an_epoch_afresh_leaves_it_as_it_was_taken`.

**What it cost.** Such a correction now takes a new epoch, even if all nodes restart together. The set of slot 0 is still replaced, whatever differs.
