# N-standins1: a block that was supplied while it was arriving was called missing

**How it showed.** A proposer died part of the way through its block, and another node's chain supplied it. That node held it, and yet a get gave `unreadable` after 3 s, and the event `missing`
followed. Random runs of real nodes showed it in five of six.

**Cause.** A fetch reads the disk once, as it begins. A block whose lanes had stalled stayed under way for up to 15 s, and nothing else was started for it.

**Fix.** When chunks reach the disk by another way, because the chain supplied them or an unread file was read at last, each fetch of that root reads it again. No `missing` is raised for a
root of which the disk has k chunks. A follower rebuilds such a block from its disk too.

**Tests.** `a_block_that_reaches_the_disk_while_its_lanes_have_stalled…` in `swarm/tests/stand_ins.rs`, and `a_block_that_is_supplied_while_it_arrives…` in `follower/tests.rs`.

**Cost.** One read of a block that is supplied while it arrives, during which nothing more of it is asked for.
