# W101: a node that was away before a raised retention denies expired blocks

**Who found it.** The test of the fixes to expiry.

**How it showed.** It listed a slot as empty that its peers called expired.

**The cause.** Only its own deletions counted.

**The fix.** Each list says which slots were deleted under a shorter retention. Over a third of the stake makes them expired.

**Tests.** `a_slot_that_peers_have_deleted_under_a_shorter_retention_is_expired`.

**What it cost.** Nothing.
