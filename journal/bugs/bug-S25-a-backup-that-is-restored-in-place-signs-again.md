# S25: a backup that is restored in place signs again

**Found by** the second test of grants.

**How it showed.** Files of a running node were copied back into its directory. It signed a told slot again while the only witness was away.

**Cause.** A copy is known by its directory's time of birth.

**Fix.** A copy is also known by the time of birth of its guard. Files that are overwritten in place keep that, and [remain open](../the-keys-own-word.md#what-is-left).

**Test.** `files_that_are_copied_back_…` in `crates/signing/tests/signer`.

**Cost.** A disk whose guard was deleted counts as a copy.
