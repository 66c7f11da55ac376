# L24: a replay that read its blocks had a supplied block deleted early

**Who found it.** The test of custody.

**How it showed.** A block was supplied in slot 450. The chain replayed from slot 1 and got each block. The pin then had slot 150, and the only copy went in slot 467.

**Cause.** A retention of verdicts in live slots counted as proof that the highest slot was false, even for blocks read from the node's own disk.

**Fix.** Only a header counts that the live path brings for a root that the node has never had or asked for, and liars cannot give the proof alone. A pin within ten retentions keeps its slot even after the proof.

**Tests.** `a_replay_that_reads_its_blocks_does_not_date_a_pin_anew`, `a_liar_that_publishes_in_its_old_turns_…`.

**Cost.** A pin from a false slot can stay for ten more retentions.
