# O25: readers that are gone keep their places

**Found by** the test of connectors.

**How it showed.** Readers that sent a stray line and hung up kept their places.

**Cause.** The node looked for a hang-up only before an answer began.

**Fix.** It also looks during streams of slices and of events.

**Test.** `endings::readers_that_hang_up_after_a_stray_line_lose_their_places`.

**Cost.** None.
