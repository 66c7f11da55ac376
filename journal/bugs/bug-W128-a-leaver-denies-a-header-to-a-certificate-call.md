# W128: a leaver denies a header to a call for its certificate

**Found by** the test of clients.

**How it showed.** With a short timeout, `/certificate` said *missing* at a leaver whose `/header` gave the block.

**Cause.** Only `/header` read the peers' lists first.

**Fix.** A call for a certificate reads them too, unless it names a block that the node knows. If they do not come within its timeout, it says "ask again".

**Tests.** `a_leaver_that_is_asked_for_a_certificate_denies_no_header`.

**Cost.** A round trip at nodes outside the set.
