# C401: a new validator behind NAT signs nothing while one with an address is down

**Found by** the test of the fixes for lost marks.

**How it showed.** Among four, two of them behind NAT, those two said `key_is_contested` at their first start.

**Cause.** S402's rule counted as absent the other validators behind NAT, to which such a key can never link.

**Fix.** Only those that it can link to count.

**Test.** `a_first_host_behind_nat_signs_…`.
