# W202: twins that return after a takeover deny their spares' certified block (open)

**Found by** the test of surveys.

**How it showed.** Two of four active nodes crashed, and their spares signed for a block while the fourth validator was down. The spares and the proposer then failed, and the other three returned. They called the header *missing*, and listed the slot as empty. `2e02cc78` does the same.

**Cause.** The fix of [W192](bug-W192-spares-deny-a-certified-block.md) covers disks that have stood by or retired. One that crashed while active still counts as remembering, though it knows that it has a twin.

**Script.** `tests/bugs/surveys/twins_that_return_after_a_takeover_deny_their_spares_certified_block.py`
