# M29: behind NAT no certificate of receipts can be gathered

**Who found it.** The test of large sets.

**How it showed.** With no BLS keys and 45% behind NAT, a validator behind NAT never got `two_thirds`.

**The cause.** Receipts were collected only for a block's proposer.

**The fix.** Forwarders pass on receipts too, for any validator.

**Tests.** `a_validator_behind_nat_gathers_receipts_…`.

**What it cost.** Such a certificate takes about a second, since forwarders are asked from the second attempt on.
