# N-back1: 16 damaged blocks at a lister stopped its whole list

**Who found it.** A tester.

**How it showed.** The newest 16 of a peer's 60 supplied blocks had one flipped bit each. An emptied node was ready with none of the other 44, and the next wipe lost them.

**The cause.** A stray left its lister's window only if it came.

**The fix.** One that is hopeless gives up its place, if its lister is there and a fetch has begun, or carriers have had their turn. It is still sought. Junk that nobody even offers keeps its place.

**Test.** `damaged_ones_do_not_hold_up_the_rest_of_a_list`, in `swarm/tests/inventory.rs`.

**What it cost.** Each window of damaged blocks is waited out. A liar that offers junk and sends none can keep a node unready for the ten minutes, as one that drips it could. So can a lister behind NAT that goes down in the middle.
