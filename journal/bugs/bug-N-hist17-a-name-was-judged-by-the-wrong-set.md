# N-hist17: a proposer's name was judged while its set was unread

**Who found it.** A random history (153003, `--also extras`).

**How it showed.** A validator started on a disk whose reads failed for three seconds. Its chain named it as a proposer, and got 409 `wrong_proposer` ten times. It then refused to publish in those turns.

**The cause.** The name was checked against the last set in memory, which did not have that key. The set of the slot had been confirmed, and was on the disk.

**The fix.** A name that would be refused gets 503 `unreadable` instead, for as long as the sets are unlisted or that of its slot has yet to be read.

**Test.** `no_name_is_called_wrong_while_the_set_of_its_slot_is_unread`, in the node's `tests/nodes/unread.rs`.

**What it cost.** A name that is really wrong is told so only once the set has been read.
