# N-hub3: blocks of a backlog were called expired while they came

**Who found it.** A tester.

**How it showed.** A validator that fetched 30 blocks of a fast chain at once said *expired* of some, which were under a minute old.

**The cause.** Its full downlink made the holders seem to fail. Their claims were forgotten, and the lookup then looked like one that had found nobody.

**The fix.** An offer that has failed stays in doubt until its peer speaks again, goes, or is silent for 6 s. A peer that has shown the header has 1.5 s to say what it holds.

**Tests.** `a_fast_chains_block_is_not_expired_while_a_peer_that_has_shown_it_is_slow`, in `swarm/tests/debts.rs`.

**What it cost.** A peer that offers a block and never sends it keeps the answer at "ask again", as it could before by repeating its claim.
