# M17: a holder behind NAT is not found

**Who found it.** A tester.

**How it showed.** A block that only a validator with no address held was *missing* at others: at one that had restarted, at most of the set once the holder had left it, at another with no address, and above 128 validators at any that it was not linked to.

**The cause.** Nobody can dial such a validator. It dialled a peer that seemed down again only in its own lane or before its turn, and outside the set it kept four links. Find is answered only from a node's own blocks, and is never passed on.

**The fix.** A validator with no address dials again every standing contact that seems down. Outside a set of up to 128 it stays linked to all members.

**What is still open.** Nothing carries a search to a holder that is not linked to the asker. That has not been tried. A peer that is linked to both could fetch the block for the asker, but only one that the asker chooses: if each did so on a Find, the whole network would download and keep every block of a catch-up.

**Tests.** `a_node_with_no_address_dials_again_every_peer_that_seems_down` and `a_leaver_with_no_address_dials_all_of_a_small_set`. Expected to fail: `known_issue_m17_…`.

**What it cost.** Such a validator dials each dead contact every 6 s or so.
