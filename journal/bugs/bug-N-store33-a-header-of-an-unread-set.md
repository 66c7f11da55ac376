# N-store33: a header was called missing while its slot's validator set was unread

**How it showed.** On a real node, in an attack on [N-store4](bug-N-store4-an-unread-header-is-called-missing.md). It held a block, and started while the file of that slot's set could not be read. `Node::header` gave `None`.

**Cause.** By the set before, the slot was another key's. The call asked only whether custody was unread.

**Fix.** It also gives `Unreadable` (503) in place of `None` while the node lacks the set of the saved block's slot, or of the current one, as a get does.

**Test.** `a_header_is_not_called_missing_while_the_set_of_its_slot_is_unread`.

**Cost.** In such slots, a root that nobody has signed gets 503 too.
