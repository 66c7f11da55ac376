# M11: fetches pushed each other out of memory

**Found by** a tester, on unchanged nodes.

**How it showed.** A validator that asked for 48 missed blocks at once got almost none, and was sent many times their bytes. Live blocks pushed out a missed one too,
reads on a slow disk starved each other, and old blocks took many times their room.

**Cause.** A fetch counted only the bytes that it had so far, so far more started than had room. Any that was 4 s old then made way for the next, however far it had come.
A live block closed every old fetch before it touched a live block that was over.

**Fix.** A fetch starts only with a place for all its bytes (`transfers/memory/places.rs`), in the order of asking. Live blocks cannot take a place, and first take the
room of blocks that are over. A fetch makes way only when the whole room hardly gains, for one that has other holders. It is then the one that has least, and the newcomer's patience
doubles with each try. So dripped decoys give up a place, and slow honest holders still finish. A fetch that only waits for its window no longer counts as stalled.

**Test.** In `swarm/tests/backlogs.rs`, `a_backlog_comes_at_its_holders_pace_within_its_room_and_nothing_is_fetched_twice`.
In `transfers/memory/tests.rs`, `live_blocks_take_the_room_of_those_that_are_over_and_never_that_of_a_fetch` and the tests of places.
On real nodes (`bench/catch-up.py`) 48 blocks of 16 MB came in 70 s all at once, and in 67 s two at a time, where 100 Mbps need 61.

**Cost.** Only two of the largest blocks are fetched at a time, or three of 16 MB by default. Decoys that a liar feeds fast keep their places until they end or slow down.
Old fetches no longer count against the memory of live blocks that are in use.
