# M26: validators that hold a block as a copy never sign its certificate

**Who found it.** The test of proposers.

**How it showed.** After disks were replaced in turn on a chain that names its proposers, not even `one_third` could be gathered.

**The cause.** Only published claims were signed for.

**The fix.** That of W34 and W36.

**Tests.** `a_block_of_a_nodes_downtime_has_its_header_and_receipt_there`.

**What it cost.** Nothing.
