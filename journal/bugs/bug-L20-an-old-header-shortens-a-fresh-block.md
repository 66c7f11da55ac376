# L20: a liar's old header has a fresh block deleted

**Who found it.** A tester.

**How it showed.** A node had missed the name of slot 110, and fetched its block. A liar had signed the same root for slot 8. The block was saved under that,
deleted in slot 113, and called expired.

**The cause.** With told slots and `retained_slots`, a block under a proposer's header was kept for that header's slot alone, and any peer can choose the
header.

**The fix.** A block that a client has had fetched is a [debt of its root](bug-W11-a-verdict-goes-with-an-older-copy.md) for the slot that the chain has
reached, whatever header it came under. *Expired* [needs evidence](bug-W12-bytes-published-again-are-called-expired.md) that no peer can sign.

**Tests.** In `swarm/tests/debts.rs`: `an_old_header_of_a_liar_does_not_shorten_what_a_client_was_given`.

**What it cost.** A block that a client fetches late stays for the retention from then. Like the verdict, the debt ends with the process: what is acknowledged
on the disk names the header's slot.
