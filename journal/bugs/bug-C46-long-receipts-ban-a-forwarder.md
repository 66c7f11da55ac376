# C46: liars' long receipts got a certificate's forwarder banned

**Found by** the test of lying peers.

**How it showed.** Three liars signed receipts for every second chunk of a large block. An honest node forwarded the certificate, and was banned for a packet that was too long.

**Cause.** A page had eight receipts, whatever their length.

**Fix.** A page has half a packet of receipts at most, and a node takes no receipt that it could not forward.

**Tests.** `a_page_of_liars_long_receipts_still_fits_a_packet` in `crates/custody/tests/lookup/certificates.rs`.

**Cost.** None.
