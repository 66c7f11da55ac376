# N-shelf3: clients' fetches used up the ten minutes for strays

**Who found it.** A tester, in the attack on the fix of N-desk2, which had left it.

**How it showed.** An emptied node's chain fetched old blocks for over ten minutes, of a longer retention. The node was then ready with 18 of 60 supplied blocks, and the next wipe lost the rest.

**The cause.** Clients' fetches go before custody. The time for which strays are waited for stopped only for the disk, or for a pause.

**The fix.** It also stops while a client's block is being fetched from peers.

**Test.** `their_time_does_not_run_while_clients_fetches_go_first`, in `swarm/tests/inventory.rs`.

**What it cost.** While clients fetch without a pause, a liar that drips its junk can keep an emptied node unready for longer than those ten minutes.
