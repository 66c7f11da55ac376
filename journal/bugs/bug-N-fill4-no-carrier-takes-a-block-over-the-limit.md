# N-fill4: no block over a lowered limit passes between validators behind NAT

**Who found it.** A tester.

**How it showed.** Three of five had no address, and held six supplied blocks of 400 kB. The limit was lowered to 200 kB. An emptied one was ready with none and said *missing*, and a rolling wipe lost them.

**The cause.** A carrier takes no header over its limit (`Catalog::needs_stand_in`), though over a third have listed the block to the asker.

**The fix.** A carrier takes it once over a third of the validators or of the stake have answered its errand with that header, as the asker did with their lists (`Swarm::may_carry`).
So one of them is honest, and the carrier may show the block to anybody. Such a loan no longer counts against the room of live blocks, each of which would have ended it if it was larger than that room.

**Tests.** `a_block_over_a_lowered_limit_passes_…`, `a_client_behind_nat_gets_it_too_…` and `a_live_block_does_not_end_a_loan_…`, in `swarm/tests/errands.rs`.

**What it cost.** A carrier's memory can pass its bound by one block of the earlier limit, with its parity.
