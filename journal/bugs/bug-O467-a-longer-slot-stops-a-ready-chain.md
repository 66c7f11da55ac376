# O467: a longer `slot_ms` stopped a chain whose nodes were all ready

**Found by** the test of the operator's tools.

**How it showed.** After `slot_ms` was raised, the slot by the clock fell, and every publish got `already_signed`. `/readyz` said 200.

**Cause.** Readiness took a signed turn for one that had just been published.

**Fix.** By the clock, a node is not ready while its guard refuses both its next turn and the first one beyond the live slots. The chain still stops until the setting is put back or the slots have passed, since no slot may be signed twice.

**Test.** `test_a_node_whose_coming_turns_are_all_signed_is_not_ready`.

**Cost.** A node that signed two turns in a row with a clock far ahead is unready before those turns.

**What is left.** A chain that names its proposers names no turn beyond the live slots, so its nodes stay ready. `test_a_node_whose_named_turns_…` is expected to fail.
