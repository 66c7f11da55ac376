# M12: a peer was never asked again

**Found by** a tester, on unchanged nodes.

**How it showed.** A client waited for ever for a block that a linked peer's chain had supplied, or got it the later the longer it had waited.

**Cause.** An answer to Watch stood for ever, since the peer would report more by itself. But a peer forgets its watchers when its record goes, and has none after a whole claim.
A silent peer was asked ever more seldom. The header that a supplier sent was ignored if it had been asked before.

**Fix.** `Asked::is_due`, in `holders.rs`, is the one rule: whatever a peer has said, it is due again after 5 s while a client's lookup is short, and after a minute for custody.
A peer that sends the header, and has no whole claim, is asked in the next wave.

**Test.** `no_answer_and_no_silence_stands_for_long_however_long_a_client_has_waited` and `a_peer_that_had_too_little_and_then_sends_the_header_is_asked_in_the_next_wave`, in `holders/tests.rs`.

**Cost.** A root that nobody has goes on costing questions while it is wanted, within the budgets of 200 a second for clients and 100 for custody. Beyond 1,000 pairs of root and link a round takes over 5 s.
