# N-lobby1: the lobby can wait for itself for ever

**Who found it.** A tester, by reading. It was not shown on a real process.

**How it showed.** In a test of the lobby alone, it accepted nothing more.

**The cause.** While the lobby catches up with a flood it serves no stranger, and it closed one only if it counted a flood. That count could be reset just before it began to catch up. With under 16,384 descriptors it is too small to count one again.

**The fix.** Catching up counts as a flood.

**Tests.** `a_lobby_that_falls_behind_just_as_a_flood_seems_over_still_makes_room`.

**What it cost.** Nothing.
