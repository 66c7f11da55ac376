# N-port3: a follower's own gets shut out its followers

**Who found it.** A tester.

**How it showed.** A follower's client fetched 210 old blocks. For a whole retention its own follower then got no old block, and said *missing*.

**The cause.** A search for a follower needs room among the stand-ins, and those of the node's own clients counted. A validator then carries the block without saving it, but a follower cannot.

**The fix.** Of fetched blocks, only those that no client of its own waited for take that room. The others have a room of their own already.

**Test.** `what_its_own_clients_have_fetched_takes_no_room_from_searches_for_its_follower`, in `follower/tests.rs`.

**What it cost.** The disk does not say for whom a block was fetched, so followers have their room anew after a restart.
