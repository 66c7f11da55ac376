# N-desk2: clients that read blocks made a refill give up

**Who found it.** A tester.

**How it showed.** Eight clients got retained blocks at an emptied node. It was ready with 9 of 14 supplied blocks, whose holder was idle, and the next wipe lost the others.

**The cause.** A fetch for custody made way for any client, even for a read of a few milliseconds. Five such fetches counted as five false claims, as in [N-desk1](bug-N-desk1-a-nearly-full-disk-blames-the-holders.md).

**The fix.** No read takes a fetch's place: it waits for the read before it. A fetch that makes way for a client's fetch from peers is not held against its holders.

**Tests.** `a_read_waits_for_the_one_before_it_…` in `transfers/memory/tests.rs`, and `clients_that_keep_taking_its_places_…` in `swarm/tests/inventory.rs`.

**What it cost.** While fetches fill the room, blocks are read from the disk one at a time. A node whose clients keep fetching from peers is ready later.
