# W176: a wiped signer hides the latest header

**Found by** the test of the fixes to answers.

**How it showed.** A root's older header was given while all signers of the newer one were wiped or away. This was the first half of W138.

**Cause.** An emptied disk's stake counted in the quorum that makes a header the latest.

**Fix.** `header` says "ask again" while a later slot is in doubt for which an emptied validator may have signed. Certificates are still given.

**Test.** W138's script without `--backup`, and an assertion in `an_emptied_signer_completes_no_quorum_for_the_slots_before_its_start`.

**Cost.** While wiped and offline validators could certify a block by themselves, `/header` gives 503 for the blocks from before the wipe.
