# N-marrow5: gets that named the slot starved their own fetches

**Who found it.** A tester. It did not show at `1192605`.

**How it showed.** A validator had missed 250 small blocks, which a fast chain had outrun. A client polled for all, with their slots and short timeouts. On idle links with round trips of 0.2 s, 72 to 165 came in 30 s.

**The cause.** Each such get may end in *expired*, which needs the peers' word from after it began. So each asked every link again. Those questions took the room in which the holders should have been asked for their chunks.

**The fix.** Nobody is asked again while enough of the block is on offer, or a peer that has shown its header has yet to answer. No word could make it expired then. All 250 now come in 12 s.

**Test.** `gets_ask_no_peer_anew_whether_a_block_has_expired_while_it_may_be_coming`, in `swarm/tests/debts.rs`.

**What it cost.** If such an offer comes to nothing, *expired* comes up to 0.25 s and a round trip later.
