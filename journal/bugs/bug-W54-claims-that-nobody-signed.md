# W54: claims that nobody signed

**Found by** the test of proofs.

**How it showed.** A made-up `aggregate` passed beside true receipts, and so did false stakes over 2^64.

**Cause.** Certificates, receipts and headers took unknown fields, and large numbers were compared as floats.

**Fix.** Unknown fields are refused, and stakes are compared as 128-bit numbers.

**Test.** `mistakes::a_certificate_passes_with_no_claim_that_nobody_signed`.

**Cost.** A caller may add no fields of its own to a certificate.
