# N-reach4: a follower's supplied blocks shut out its followers

**Who found it.** A tester, in the mend of [N-port3](bug-N-port3-a-followers-gets-shut-out-its-followers.md).

**How it showed.** A follower's chain supplied it with 210 old blocks. Until those expired, its own follower got no other old block, and said *missing*.

**The cause.** A search for a follower began only while half of the room for supplied blocks was free, since the chain may answer it with one more. A validator then carries the block without saving it, but a follower cannot.

**The fix.** At a follower, only what has been fetched for its own followers counts against such searches. If the chain answers one when peers have no room left,
the block counts as fetched for them, so half of the room stays the chain's.

**Test.** `it_seeks_a_block_for_its_follower_though_its_chain_has_supplied_many`, in `follower/tests.rs`.

**What it cost.** Nothing. The disk could already hold as many, if the followers' blocks came first.
