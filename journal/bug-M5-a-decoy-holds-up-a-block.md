# M5: a decoy holds up a certified block

**How it showed.** A proposer dripped 35 kB/s of a long transfer that stood before the block. A client waited 18 s, or over 60 s, while two linked nodes held it. Dripping the block itself took 14.5 s.

**Cause.** A live block that is held up seeks no other source, and nothing ended that. The share left to old blocks, the queue's feedback and the estimate could each do the same to an old one.

**Fix.** One backstop above them all (`transfers/backstop.rs`). When a client has waited 3 s, the block leaves slow lanes, and has a window and grants that none of those rules can lower.
If it is still starved, it is [asked for side by side](bug-M6-liars-take-turns-at-a-claim.md), and [beyond the links](bug-M2-a-root-at-one-node-is-not-found.md). The decoy now costs 3.1 s on real processes.

**Tests.** `swarm/tests/overdue.rs`.

**Cost.** Such blocks may take a quarter of the downlink from a live one. That breaks the 2 s at a node that is catching up on a link with little to spare, and is open: on three seeds of
`known-issues/M5-live-blocks-beside-overdue-ones` the worst live block took 2.1, 2.6 and 3.2 s, and at `702784d` 1.9, 2.1 and 1.8 (simulated). No mend was tried.

**Not deleted.** The rules below it stay, since they decide the first 3 s, and all that no client waits for: a fetch for custody has no backstop, so each still guards that against liars.

**A second reader** had the client ask for the decoy too, as a chain does for every proposal. The decoy was then overdue first, and took the backstop's whole window for as long as it lasted:
a block of 64 chunks did not come in 7 s on 4 Mbps (scripted). A live decoy needed about 70% of the link for that, and an old one half, or an eighth beside a live one.
Now live blocks, and up to four old ones that have been overdue for 3 s, share a second window in equal parts. Up to seven decoys then kept no block away.
So up to twice as much may be on its way, at the same granted rate, and a backlog of blocks that each take over 3 s is fetched up to five at a time.
Tests: `a_decoy_that_is_overdue_too_…` and `an_old_decoy_beside_a_live_one_…`.

**Weak points.** The limit of four has not been broken, but a fifth lasting decoy takes its window as before. With up to 12 old decoys, at several rates and with or without a live one, the block still came within 12 s (scripted; `more_old_decoys_than_may_step_aside_…`). It is for roots that a client asks for. A holder still sends its live blocks first, and keeps to the asker's reservation, which lasts 4 s at most for each block.
