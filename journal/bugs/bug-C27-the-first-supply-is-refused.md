# C27: the first supply was refused after catching up and a restart

**Found by** a tester, on unchanged nodes.

**How it showed.** A node fetched 420 old blocks and was restarted. The first block that its chain supplied got `too_many_supplied`.

**Cause.** Only memory knew which stand-ins were fetched, so all that were found on the disk took the room for supplied blocks.

**Fix.** The chunks tell. A supply saves the first k. A fetch also saves the node's lane, which always has parity, or at a node with no lane one chunk of parity.
So the format is the same, and a validator's older directory is read rightly too.

**Test.** `after_a_restart_only_supplied_blocks_take_the_room_for_them`, in `swarm/tests/backlogs.rs`.

**Cost.** One chunk for each fetched block at a node with no lane. A supplied block that has since been saved with its lane is not counted after a restart.
