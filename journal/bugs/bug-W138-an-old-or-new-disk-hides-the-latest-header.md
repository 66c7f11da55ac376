# W138: a signer's old or new disk hides the latest header

**Found by** the test of the fixes to answers.

**How it showed.** A root's older header was given while all signers of the newer one were wiped, restored or away.

**Cause.** A node gives a header that it holds without a quorum's word on later slots.

**Fix.** W176 has fixed the case of a wipe. The grants' file shows whether a directory is a copy, and a copy now counts as an emptied disk until it has recovered.

**What is left.** A snapshot of the volume looks like a disk that was only down. To refuse for both would withhold every header and list after a restart of all with one validator offline.

**Tests.** Its script, and `a_copied_disk_completes_no_quorum_…`. `known_issue_w138_…` shows what is left.

**Cost.** If copied and offline validators could have certified a block by themselves, earlier slots get "ask again" until those return.
