# N-back5: two validators behind NAT lost certified blocks that no other had any more

**Who found it.** A tester.

**How it showed.** The only holder with an address had been replaced. The two were emptied in turn, and each was ready with 0 of 5.

**The cause.** No gap was sought through a carrier, since a validator with an address was taken to have every published block.

**The fix.** That of [N-back2](bug-N-back2-lost-blocks-were-not-sought-behind-nat.md).

**Test.** `so_does_a_published_block_and_so_does_a_leaver`, in `swarm/tests/errands.rs`.

**What it cost.** Nothing more.
