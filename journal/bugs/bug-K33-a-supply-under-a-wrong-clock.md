# K33: a follower's supply under a wrong clock was not recorded

**Found by** the test of the fixes for followers' supplies.

**How it showed.** A follower whose clock was an hour ahead confirmed a supply. After a wipe it was ready without the block. Release 0.2.0 does the same.

**Cause.** Its upstreams dropped a record whose slot was far ahead. And a follower that reached any upstream confirmed a supply that none had acknowledged, which also hid full disks and a full room.

**Fix.** A follower's keepers have the validators' rules. They keep a record of any slot, and a supply fails with `unrecorded` unless one has synced it.

Refusing alone was not enough. Records go in order, so one with a far slot would have failed every later supply. Strangers who fill the followers' room could do that too, so each place for a follower has a reserve of 256 records in a retention.

**Test.** `tests/run --bug K33`, and `crates/custody/src/tests/lists/followers/supplies.rs`.

**Cost.** Availability: a follower takes no supply while the disks of all its linked keepers are full. While strangers fill the room, it takes 256 in a retention.
