# W202: twins that return after a takeover deny their spares' certified block

**Found by** the test of surveys.

**How it showed.** Two of four active nodes crashed, and their spares signed for a block while the fourth validator was down. The spares and the proposer then failed, and the other three returned. They called the header *missing*, and listed the slot as empty. `2e02cc78` does the same.

**Cause.** The fix of [W192](bug-W192-spares-deny-a-certified-block.md) covers disks that have stood by or retired. One that crashed while active still counts as remembering, though it knows that it has a twin.

**Fix.** A disk that had a twin when its last process ended counts as an emptied one too, until it has recovered.

**Tests.** Its script, and `a_disk_is_outdated_if_it_is_a_copy_or_a_twin_may_have_had_its_key`.

**Cost.** If most keys have spares and restart together while a validator is offline, earlier slots get "ask again" until it returns.
