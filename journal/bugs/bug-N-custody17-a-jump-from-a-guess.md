# N-custody17: a false jump from a guessed slot did not keep the newest blocks

**How it showed.** In random histories, and then by script. A node had a block of slot 140, started with its disk unread, and was told 240 and 250. A restart in slot 150 did not find the block.

**Cause.** A jump kept the slots that it expired, and those up to the slot that it came from. Where that was a guess, later blocks were left to the short steps that followed.

**Fix.** It also keeps those up to the newest signed block that the start found, or may have left unread, but none beyond its own slot.

**Test.** `a_false_jump_from_a_guessed_slot_…` in `crates/node/tests/nodes/unread.rs`.

**Cost.** After a start with an unread disk, or with blocks of a false future, a jump can keep up to a retention of slots more, for the same time.

A jump [now keeps](bug-N-custody15-a-block-of-a-false-slot.md) every slot before its own, whatever the start has found.
