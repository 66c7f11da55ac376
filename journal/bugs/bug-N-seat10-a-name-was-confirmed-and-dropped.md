# N-seat10: a name was confirmed by the wrong set, and dropped

**Who found it.** A tester, beside the fix of [N-hist17](bug-N-hist17-a-name-was-judged-by-the-wrong-set.md).

**How it showed.** A set with named proposers followed one with a schedule, and could not be read at a start. The node answered 204 to its own name, and then refused that turn with 403.

**The cause.** The earlier set's schedule happened to have the same key. A name that agrees with a schedule is accepted, and not noted.

**The fix.** While the slot's set is unread, a name gets 503 `unreadable` unless it is noted.

**Test.** `no_name_is_called_wrong_while_the_set_of_its_slot_is_unread`, in the node's `tests/nodes/unread.rs`.

**What it cost.** Nothing.
