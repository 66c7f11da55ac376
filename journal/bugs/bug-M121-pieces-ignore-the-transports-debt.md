# M121: pieces ignore the transport's debt

**Found by** reading the credit, in search of why four real proposers of 400 passed their cap in an overload.

**How it showed.** In a unit test, the transport sends 500 kB unasked during a 1 MB block. The block then still spends its whole allowance. Three of those four proposers had sent 0.16 to 0.45 blocks of upkeep, which fits, but their runs were not repeated.

**Cause.** The transport's bytes are charged after they leave, and put the spare bytes into debt. Pieces did not look at that debt while any allowance was left.

**Fix.** The allowance must cover the debt before a piece leaves. The invariants check that no piece has left beyond the credit.
Bytes that the transport sends after the allowance is spent can still pass the cap.

**Test.** `what_the_transport_has_sent_unasked_is_taken_from_the_allowance`.

**Cost.** A block beside a storm of handshakes has fewer spare seeds.
