# N-age10: a block that expired during its fetch was never called so

**Who found it.** A tester, in the mend of N-hub3.

**How it showed.** The node said `catching_up` for as long as its client asked.

**The cause.** A failed offer stayed in doubt until its peer spoke again, and one that has deleted the block says nothing.

**The fix.** The doubt ends 6 s after that peer last failed or showed the header.

**Tests.** `a_block_is_expired_once_a_peer_that_offered_it_has_fallen_silent`, in `swarm/tests/debts.rs`.

**What it cost.** Those 6 s.
