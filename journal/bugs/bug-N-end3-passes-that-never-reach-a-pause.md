# N-end3: with very short slots, the passes after a pause never reach its slots

**Who found it.** A tester. It shows at 83749bda too.

**How it showed.** With slots of 20 ms and 6,000 retained, one validator of four was paused or cut off for 15 s. From 28 s after that, 159 of 234 certified headers gave 404, and none had come at 70 s.
In a chain that was ten minutes old they gave 503, and had not come at 40 s.

**The cause.** Sync counted its spans back from the current slot, which moved on as fast as its turn did. The doubt's length took the spans to stand still.

**The fix.** A pass keeps its place as a slot (`catalog/sync/passes.rs`). After a cut it begins at the cut's last slot, and goes through no later ones, so its length does not grow. The tester's headers then came in 8 s.

**Test.** `a_doubt_lasts_until_the_slots_of_a_pause_have_been_asked_for`, in `swarm/tests/debts.rs`.

**What it cost.** A doubt of over 256 heights lasts 6 s longer, or 18 s with rounds.
