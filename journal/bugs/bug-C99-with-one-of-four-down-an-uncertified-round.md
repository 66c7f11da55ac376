# C99: with one of four down, an uncertified round never ends

**Who found it.** The test of the fixes to answers.

**How it showed.** Validators gave 503 for a slot that only its proposer had entered.

**The cause.** After the fix of W114, the proposer's own listing kept a quorum from lacking the header.

**The fix.** A proposer counts towards no certificate, so its listing does not stand in the way.

**Tests.** `a_header_that_only_its_signer_lists_is_ruled_out`.

**What it cost.** Nothing.
