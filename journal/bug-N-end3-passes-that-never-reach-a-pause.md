# N-end3: with very short slots, the passes after a pause never reach its slots (open)

**Who found it.** A tester. It shows at 83749bda too.

**How it showed.** With slots of 20 ms and 6,000 retained, one validator of four was paused or cut off for 15 s. From 28 s after that, 159 of 234 certified headers gave 404, and none had come at 70 s.
In a chain that was ten minutes old they gave 503, and had not come at 40 s.

**The cause** (by reading). `Sync::first_to_ask` counts its spans back from the current slot, which moves on as fast as its turn does. `time_of_two_passes` takes the spans to stand still.

**Not mended.** One change is left to try: keep a cursor in slots.

**Test.** `known_issue_n_end3_…`, in `swarm/tests/debts.rs`, which is expected to fail.
