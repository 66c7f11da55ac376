# N-back4: a lowered limit left too little room for the supplied blocks

**Who found it.** A tester.

**How it showed.** 120 blocks of 400 kB were supplied to all, and the limit was lowered to 50 kB. Each emptied node was ready with 50.

**The cause.** The room for strays is 400 times the limit of today.

**The fix.** A block takes no more of that room than the limit. One that is larger is taken only if over a third list it.

**Test.** `a_limit_that_is_lowered_far_leaves_room_for_as_many_as_before`, in `swarm/tests/inventory.rs`.

**What it cost.** The strays may take as much as they did under the old limit.
