# N-bounds6: two messages walk all the records

**How it showed.** By timing each message, the timers and a status, in a scripted swarm with 333 hostile links and 39,000 records of one root. While the node's upload was capped, each new header of that root
took 4.1 ms. A Sync that asked for the peer's own headers took 0.9 ms, and each key can ask again whenever it dials.

**Cause.** The fix of T4 shut all of a root's twins again for each new one, and for each piece of an old block of the node's own. The answer to Sync searched the catalog for the asker's key.

**Fix.** The upload's ledger remembers which roots are capped, so a new twin is shut alone. The catalog has an index by signer. They now take 0.1 ms, with the signature's check, and 0.08 ms.

**Test.** `neither_a_new_twin_nor_a_question_about_own_headers_…` in `swarm/tests/bounds.rs`.

**Cost.** About 100 bytes for each record.

**What else that showed.** No other message took over 0.03 ms. A tick took 1.2 ms, of which 0.3 went on one early header from each key; they may have four. A client's request for that root still looks at each twin, and took 13 ms.
