# S404: a replay cuts a release back, and the successor keeps its marks

**Found by** the test of the core.

**How it showed.** A spare took over after slot 150 was signed unseen. The chain replayed from slot 5, and the spare then signed 150.

**Cause.** A past whose slots are over a retention ahead is cut back to the present. The successor had already taken over the marks that those slots stood for.

**Fix.** It gives up for good the last retention of what it cuts, and its own release names no process until the chain is back there.

**Test.** `test_a_replay_after_a_handover_…`.

**Cost.** If those slots were false, the key loses a retention of turns when the chain gets there.
