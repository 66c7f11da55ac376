# N-desk1: a nearly full disk made blocks unobtainable that a peer served

**Who found it.** A tester.

**How it showed.** An emptied node's new disk took the small live blocks, but one of seven supplied ones of 2 MB. Once there was room it was ready without some of them, and the next wipe lost those.

**The cause.** Each was fetched whole, was not saved, and left memory. After five such fetches its holder's claim no longer counted. Each small save made the disk seem sound, so the ten minutes for strays ran on too.

**The fix.** A failed save excuses all fetches of that block so far (`Recovery::on_save_failed`). The time for strays does not run within 90 s of any failed save.

**Test.** `nor_are_they_given_up_while_it_has_room_only_for_small_blocks`, in `swarm/tests/inventory.rs`.

**What it cost.** Such a node is not ready until its disk has room or the blocks expire, as one with a full disk. Meanwhile it fetches each once a minute.
