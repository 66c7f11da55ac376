# M18: parts at strangers are never put together, and a capped node cannot dial a holder

**Who found it.** A tester.

**How it showed.** Among 140, seven strangers held 35 distinct chunks of a block whose k is 32, and an asker said *missing* for as long as it was asked. Among 60 with 18 down, a validator that proposed every third second had only some of its links for a minute and a half after a cut.

**The cause.** A claim goes with its link, and a stranger's link lasted 2 s, so the claims never stood at one time. A capped node has two dials under way at most. The overlay took both, for the same first dead peers again and again.

**The fix.** Once a client has waited 3 s, and few others look for the block, the links that offer a new part are kept. Peers that seem down are dialled in turn, those that were tried longest ago first.

That left 25 s in the second case, since each dead peer holds a dial for 2 s, whoever makes it. So a capped node also sends a link on an [errand](bug-M17-holders-behind-nat.md) to those that it lacks, and keeps one dial for the search.

**Tests.** `a_link_that_offers_a_part_is_kept_while_the_rest_is_sought`, `the_peer_that_was_tried_longest_ago_is_dialled_first` and `a_capped_node_has_its_links_ask_those_that_it_cannot_dial_and_keeps_a_dial_for_the_search`.

**What it cost.** A few more links while a client waits for a block that is not to be had. Keeping them for every asker was tried, and gave the holders of a dead proposer's first chunks too many.
