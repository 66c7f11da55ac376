# M17: a holder behind NAT is not found

**Who found it.** A tester.

**How it showed.** A block that only a validator with no address held was *missing* at others: at one that had restarted, at most of the set once the holder had left it, at another with no address, and above 128 validators at any that it was not linked to.

**The cause.** Nobody can dial such a validator. It dialled a peer that seemed down again only in its own lane or before its turn, and outside the set it kept four links. Find is answered only from a node's own blocks, and is never passed on.

**The fix.** A validator with no address dials again every standing contact that seems down. Outside a set of up to 128 it stays linked to all members.

An asker that is stuck then sends an *errand* to one link in each lane that has such a stranger, and to others in turn. That link asks its own, and fetches the block for the asker.
If every link did so on a Find, the whole network would download every block of a catch-up. A block with no admitted header is only a loan: on the disk, a liar could have filled
the room with inventions for a retention. A proposer counts all carriers as one asker, or one key could send them all to pass its cap.

**What is still open.** Liars share the carrier's questions and its room for loans, and can so delay an honest errand. A larger budget only moves that.

**Tests.** `swarm/tests/errands.rs`, `a_block_behind_nat_reaches_another_validator_behind_nat` on real nodes, `a_node_with_no_address_dials_again_every_peer_that_seems_down` and `a_leaver_with_no_address_dials_all_of_a_small_set`.
Expected to fail: `known_issue_m17_…`.

**What it cost.** Such a validator dials each dead contact every 6 s or so. The block crosses two links. Any validator can have a peer send 128 questions a second, and fill its room for loans and its spare downlink.
