# N-hist11: blocks that a lister had deleted held up those that it still had

**Who found it.** Reading the code, while tracing [N-hist9](bug-N-hist9-waits-began-with-a-blocks-turn.md). It has not been shown on real processes.

**How it showed.** Sixteen of one peer's strays that never come stop its list for good, and the node is ready without the rest. That is meant for a liar's junk.

**The cause.** Signed headers that few peers list were all taken before the supplied blocks. The oldest of them may be deleted by their turn, and an honest list then stopped too.

**The fix.** A lister's blocks are taken in the order of how long it owes them yet. Whatever it has let go is thus last.

**Test.** `blocks_that_are_about_to_expire_hold_up_none_that_is_owed_for_longer`, in `recovery/inventory/strays.rs`.

**What it cost.** Nothing.
