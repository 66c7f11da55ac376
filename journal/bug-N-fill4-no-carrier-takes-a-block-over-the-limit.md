# N-fill4: no block over a lowered limit passes between validators behind NAT

**Who found it.** A tester.

**How it showed.** Three of five had no address, and held six supplied blocks of 400 kB. The limit was lowered to 200 kB. An emptied one was ready with none and said *missing*, and a rolling wipe lost them.

**The cause.** A carrier takes no header over its limit (`Catalog::needs_stand_in`), though over a third have listed the block to the asker.

**It is open.** No mend has been tried. A carrier could take it once over a third have answered its errand with that header, as it does for a client (`weigh_oversized`). The asker's own word would then have to count too, and the room for loans goes by the limit.

**Test.** `known_issue_n_fill4_…`, in `swarm/tests/errands.rs`, which is expected to fail.
