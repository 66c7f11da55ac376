# W132: a second start makes a wiped signer vouch against its block

**Who found it.** The test of the fixes to answers.

**How it showed.** In the case of W95, one clean restart turned 503 into 404.

**The cause.** Only the first process knew that its disk had been empty.

**The fix.** The file `slots` keeps that mark until the node has recovered.

**Tests.** `an_emptied_signer_completes_no_quorum_for_the_slots_before_its_start`, `an_emptied_disk_says_so_until_it_has_recovered`.

**What it cost.** One more number in that file.
