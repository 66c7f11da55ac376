# M1: with over 64 links, everybody forgets a block's only holder

**How it showed.** 120 validators lose their disks, but for one slow signer. All ask it at once, and wait 39 s (simulated). With a proposer that returns alone, 71 s.

**Cause.** A lookup kept 64 claims, and dropped first that of a peer that had failed. The swamped holder is late for everybody, so it went before 64 claims that added nothing,
and was asked again only after 6 s for each wave so far.

**Fix.** A claim that has no room and has the first k chunks is kept as one bit, so no number of claims can push out a whole holder. Of the others, the only claim to a chunk goes last.
Dropped claims are also asked for again when a claimant's link ends (`holders.rs`).

That left 13 s with the proposer, of which its restart takes 6. It had sent 4,600 chunks, of which 1,207 were different. So a holder now sends first the chunks that nobody has had, and the askers trade the rest
(`transfers/feeds/order.rs`). With the slow signer, that took one seed from 10.1 to 8.2 s.

**Tests.** `a_whole_holder_is_never_forgotten_…` and `a_holder_that_many_ask_…`; `one-slow-signer` and `only-holder-returns` in `scenarios/faults`.

**Cost.** A bit for each link and lookup. Such a holder is asked for no parity.

**Weak point.** Liars could outbid the holders of parts: see [N-fetch6](bug-N-fetch6-false-claims-fill-a-lookup.md).
