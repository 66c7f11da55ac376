# N-core4: a healed cut stalls new blocks

**Closed** by [the cap as a credit](../the-cap-as-credit.md). The rest of this file is from before that.

**Found by** a tester, with four unchanged nodes and slots of 50 ms. One was cut off for 110 s, and went on publishing.

**How it showed.** For 30 s or more after the cut, new blocks and their certificates took up to 15 s, and honest nodes closed their links.

**Cause.** A node that proposes so often is always capped, and its control has 21 kB a second. A count of its messages showed 30 to 40 kB a second being queued: headers and
requests for old receipts, Watch and Announce for old blocks, and NeedProof, which was repeated every 50 ms while the first still waited. Live blocks wait in the same queues,
fall late, and add their own lookups.

Two storms made it worse. Pieces of several blocks that were over brought a Stop each, 660 a second. And hundreds of small fetches sent Want and NeedProof whatever the link had waiting.

**Fix, of most.** NeedProof and Stop are not repeated while they are queued. No old block is asked for on a link that has a window of messages waiting, and a capped node asks less about old blocks while
eight have yet to leave. No answer is ever dropped, since silence counts as a peer's word. Gets were then under 2 s from 10 s after the cut, with or without loss, and the tester's case of three validators
with a round trip of 300 ms (N-hub9), which never recovered, lost no certificate.

**What failed.** Holding back custody's questions, old receipts' requests and answers to an old block's Watch, while a link's first unsent message was over 100 ms old, and making their bursts smaller.
Without loss the network then recovered in 10 s. With 5% loss one run had none of the capped node's new blocks certified for 50 s, which is worse. Those that fall late count as old, and are held back too.
Letting blocks that had spread pay for control out of their allowances failed too. Old blocks then went faster, until the peers' limit on requests held live ones up: three runs of eight were far worse.
Without it, two runs of four have some late certificates in the first 20 s.
Letting a live block's messages pass old blocks' that have never been sent showed no gain, and was undone. In three pairs of runs, which were short of CPU, 60, 392 and 307 certificates were late with it, and 0, 400 and 332 without.
One run alone, without it, had 90 of 800 late, and some of them 40 s after the cut.

**Tests.** Those of `swarm/tests/congestion.rs`, with `known_issue_n_core4_old_blocks_leave_a_capped_nodes_links_to_live_ones`.

**Cost.** Catching up is slower while a node keeps proposing.
