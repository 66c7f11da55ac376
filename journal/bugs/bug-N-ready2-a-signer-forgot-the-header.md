# N-ready2: a certificate's signer could forget the header, and then vouch

**How it showed.** By reading, and then in scripted tests. [W2](bug-W2-signing-twice-after-a-lost-disk.md)'s fix counts on a certificate's signers to remind its proposer of the block, after their own restarts too. In four ways a peer
lacked the proposer's header on its disk, and would have said after a restart that the proposer had signed nothing. In the first three it had signed a receipt.

1. It had the block under a stand-in, and had set aside only a liar's header for the same slot and bytes.
2. The proposer's header had replaced a stand-in, and its save was under way, or failed, as on a full disk.
3. Chunks under a stand-in were supplied, or read late, after that header had come. Nothing then saved it.
4. `aside` could not be read at a start. The node took it for absent, and left it there without the headers that came later, so the next start took it for whole.

**The fix.** A peer signs a receipt for a certificate only under the proposer's header, and only once that is synced. The exception for stand-ins is gone: a node that cannot judge a header cannot tell whose it needs.
A list that may be unread is deleted when it goes out of date, so that the next start is unsure. (Since [N-audit5](bug-N-audit5-an-unread-aside-was-never-read-again.md) it is marked instead.)

**Tests.** In `swarm/tests/readiness.rs`, from `a_peer_signs_no_receipt…` to `a_list_of_headers…`. Each failed before.

**The cost.** A validator that has fetched a block under a stand-in counts for its certificate only once it has been told the slot's proposer, and after one more small sync.

**What is left.** A peer that has signed no receipt can still forget a header that it saw just before a crash, as it always could.
