# W138: a signer's old or new disk hides the latest header (open)

**Found by** the test of the fixes to answers.

**How it showed.** A root's older header was given while all signers of the newer one were wiped, restored or away.

**Cause.** A node gives a header that it holds without a quorum's word on later slots.

**Why it is open.** W176 has fixed the case of a wipe. But a restored disk looks like one that was only down. Refusing would withhold every header and list after a restart of all with one validator offline.

**Test.** Its script, which is expected to fail.
