# L44: one start with a shorter retention deleted a confirmed supply

**Who found it.** The test of the operator's procedures.

**How it showed.** The network retained 5,000 slots. One node ran for a second with a roster that retained 100, and deleted its sole copy of a supply.

**Cause.** A claim stored no retention, so each process applied its own.

**Fix.** Each claim stores its retention, and keeps the longer one when it is saved again. It stays owed for that long. Claims of earlier formats have none, so a mark keeps the retention of the start that migrates them.

**Tests.** `a_start_with_a_shorter_retention_still_owes_…`, `a_claim_lasts_for_the_retention_under_which_it_was_saved`, `a_claim_keeps_its_retention_…`, `old_claims_keep_the_retention_…`.

**Cost.** Five bytes for each claim. Lowering the retention frees the disk only as the earlier blocks end, and a drain may wait for their pins.
