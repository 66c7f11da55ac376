# N-list8: a peer's share of the strays was too small

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** One peer had 300 supplied blocks of the largest size, and two had one small one each. An emptied node fetched 133. Among 24 validators it fetched 712 of 900, at five a second.

**The cause.** Each lister had an equal part of the bytes and of the count, used or not, and blocks that others had listed counted again. Their holders were sought like any other's.

**The fix.** What short lists leave goes to the long ones. Only new roots count, of which there may be 65,536. The lister is asked first.

**Test.** `one_long_list_has_the_room_that_short_ones_leave`, in `swarm/tests/inventory.rs`.

**What it cost.** A liar can have all the room that others leave: as much as a chain may supply, once for each emptied disk.
