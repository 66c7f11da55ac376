# N-custody1: one failed save left a node unready for 29 s

**How it showed.** By reading. If a save failed and none followed, as when its block had left memory, the node was not ready from a second later until 30 s had passed.

**Cause.** "Every save has failed for over a second" was true of one failure and a second with no saves.

**Fix.** A save must also have failed half a second or more after the first, as the first retry does on a full disk.

**Test.** `one_failed_save_that_nothing_follows_is_no_refusal`.

**Cost.** None.
