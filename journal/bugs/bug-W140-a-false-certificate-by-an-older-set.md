# W140: a wiped node certifies by an older set

**Found by** the test of the fixes to sets and clients.

**How it showed.** A fast chain's wiped node made a certificate that all its peers refused. Joiners called a true one forged.

**Cause.** The fix of W124 gave the header of a slot whose set the node lacks, and certifying did not ask about that set.

**Fix.** `may_certify` refuses such a slot, and the call says `no_validator_set`.

**Tests.** `a_wiped_node_judges_no_header_by_an_older_set_…`, and two scripts.

**Cost.** None.
