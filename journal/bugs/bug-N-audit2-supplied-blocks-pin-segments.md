# N-audit2: tiny supplied blocks kept whole segments

**How it showed.** In the audit, a chain told its slots at three times the stated pace, retained 100, and supplied 1 kB at every tenth height. The disk swung between 19 and 54 MB, where 702784d stayed at 19 to 22.

**Cause.** The lease of a stand-in ([L2](bug-L2-custody-under-a-stand-in-goes-early.md)) counts heights no faster than time passes, and a segment goes only when all its blocks have.

**Fix.** The store appends to two segments. One takes the blocks that have, or have had, a stand-in. No lease and no format has changed. The same trial now holds.

**Tests.** `blocks_that_outlast_their_slots_under_stand_ins_…`. `nor_does_any_failure_where_some_blocks_have_stand_ins` fails every call with both segments in use.

**Cost.** Up to twice the files, of which 64 stay open, and not 32.

**What still shares a segment.** Those of earlier builds; saves while no new file can be made; and the first save of a block that later gets a stand-in in its own slot. That takes a height that has stalled, a supply before the
slot is told, or one of a live block that finds no room.
