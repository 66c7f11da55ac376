# O40: the CLI refused an authority on P-521 that signs with SHA-256

**Found by** the test of the fixes to retention and sets.

**How it showed.** It refused a certificate that was made with openssl's defaults.

**Cause.** The fix of O12 verified only signatures over SHA-512.

**Fix.** It takes SHA-256 and SHA-384 too.

**Test.** `an_authority_on_p521_may_sign_with_any_hash`.

**Cost.** None.
