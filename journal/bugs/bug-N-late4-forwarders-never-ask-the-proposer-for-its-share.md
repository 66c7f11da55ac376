# N-late4: forwarders never ask the proposer for its share

**Who found it.** The test of the fixes for late blocks.

**How it showed.** Behind NAT, `two_thirds` never came where it needed the proposer's stake.

**The cause.** The asker left the proposer out of the signers that it named. That is right only for receipts.

**The fix.** It names the proposer too, where the set has BLS keys.

**Tests.** `forwarders_are_asked_for_the_proposers_share_too`.

**What it cost.** Nothing.
