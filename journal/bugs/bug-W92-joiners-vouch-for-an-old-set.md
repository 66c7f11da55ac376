# W92: joiners vouch for a set whose headers they do not list

**Who found it.** The test of the fixes to lists.

**How it showed.** A joiner that started while the old set was cut off denied its block.

**The cause.** Other joiners ended their lists as complete, but list only blocks of which they have chunks.

**The fix.** A list's coverage leaves out the sets that its sender was not in.

**Tests.** `joiners_do_not_vouch_for_a_set_whose_blocks_they_do_not_list`.

**What it cost.** Once a set that was replaced whole is off, a restarted node says 503 of its slots.
