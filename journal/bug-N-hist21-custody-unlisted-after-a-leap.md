# N-hist21: custody that had just been confirmed was not listed after a leap (open)

**Found by** a random history: 160182, with `--strict`. Two replays passed.

**How it showed.** A validator that lagged was paused for 13 s while two gets waited. On waking it was told a slot 110 heights on, where 100 are retained. Half a second later it raised `custody` for the block, with no slot.
0.1 s after that `/custody` listed nothing, and a chunk gave 404. Another 0.1 s later it raised `custody` for the block's own slot, and a get had the bytes.

**Cause.** Not found. The stand-in was probably of the slot from before the leap, so what `Driver::listing` and `is_promised` make of such a one is where to look. Whether the chunks were on disk meanwhile is not known.

**Tried.** No mend was tried.

**Test.** There is none that fails steadily.
