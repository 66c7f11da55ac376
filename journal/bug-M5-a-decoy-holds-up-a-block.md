# M5: a decoy holds up a certified block

**How it showed.** A proposer dripped 35 kB/s of a long transfer that stood before the block. A client waited 18 s, or over 60 s, while two linked nodes held it. Dripping the block itself took 14.5 s.

**Cause.** A live block that is held up seeks no other source, and nothing ended that. The share left to old blocks, the queue's feedback and the estimate could each do the same to an old one.

**Fix.** One backstop above them all (`transfers/backstop.rs`). When a client has waited 3 s, the block leaves slow lanes, and has a window and grants that none of those rules can lower.
If it is still starved, it is [asked for side by side](bug-M6-liars-take-turns-at-a-claim.md), and [beyond the links](bug-M2-a-root-at-one-node-is-not-found.md). The decoy now costs 3.1 s on real processes.

**Tests.** `swarm/tests/overdue.rs`.

**Cost.** Such blocks may take a quarter of the downlink from a live one.

**Not deleted.** The rules below it stay, since they decide the first 3 s, and all that no client waits for.

**Weak points.** It is for roots that a client asks for. A holder still sends its live blocks first, and keeps to the asker's reservation, which lasts 4 s at most for each block.
