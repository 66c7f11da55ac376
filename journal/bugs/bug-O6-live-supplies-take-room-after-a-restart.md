# O6: after a restart, live supplies used up the room for old blocks

**Who found it.** The test of custody.

**How it showed.** A node that supplied each block before its vote refused its second old block after a restart.

**Cause.** The start guessed from the pin's slot whether its block had been live, and a pin gets that slot later.

**Fix.** A pin stores whether it takes room.

**Tests.** `live_supplies_take_no_room_after_a_restart_however_late_they_were_dated`.

**Cost.** One byte. Pins of format 4 take no room, so there can be twice as many for one retention.
