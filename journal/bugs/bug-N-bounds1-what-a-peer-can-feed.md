# N-bounds1: every table, queue and loop that a peer can feed

Each was read with one question: what bounds it with 333 hostile keys, 1,000 rounds in a height and 20,000 heights retained? The counts here are by arithmetic, and not measured.

## What was mended

| what | how a peer fed it | its bound now | test |
|---|---|---|---|
| aliases, blobs | 160 blobs for each round | [C2](bug-C2-aliases-run-out.md) | |
| headers, proposers' names | a header in each failed round | [C17](bug-C17-a-full-catalog-halts-the-chain.md) | |
| signature checks, signing, requests for receipts | replays | [C4](bug-C4-signature-checks-fill-the-network-thread.md) | |
| credit; a follower's greeting | questions, dials, junk | [C16](bug-C16-provoked-answers-starve-live-blocks.md) | |
| live blocks in memory | a header for each of 128 past rounds pushed out all fetches and items, and then the current block | unfinished blocks of rounds that are not near go first, and too many live blocks cost no other use anything | `headers_for_a_liars_past_rounds_do_not_push_the_current_block_out_of_memory` |
| announcements to subscribers and followers | a header for each of 600 past rounds overflowed their queues, and closed honest links | two blocks a second go live in rounds that are not near | `headers_for_a_liars_past_rounds_do_not_clog_the_links_of_subscribers_and_followers` |
| blobs in memory | 128 headers of items that never come pushed out each honest blob as it finished | the slot with the most loses one, finished or not | `headers_of_items_that_never_come_do_not_push_out_another_slots_finished_blob` |
| a plan of fetches, every 10 ms | one root signed for thousands of slots was listed once for each of 256 gaps | the gaps in view, what is in memory, and 16 slots for each root | `a_plan_looks_at_few_of_the_slots_that_one_root_was_signed_for` |
| Find, Query, Want, Watch, NeedProof and each new header | each went through every slot of its root, and an honest chain has thousands for its empty block | 32 slots, or the blocks in memory; the disk's sum for such a root is remembered | only time would show it; two tests keep the answers right |
| watchers | every link could watch every root, and each pass looked at all | 512 roots for a link; 512 and those in memory for a pass | `a_peer_watches_only_so_many_roots_and_a_pass_looks_at_only_so_many` |
| accounts of relayed items | one for each round | 32,768 | none |

The cost: a node that is over 16 rounds from a proposer may have to fetch its block by name while liars use up that limit. A peer that watches over 512 roots is not told of gains in its oldest, and one of an idle root may be told some passes later.

## What had a bound

| what | its bound |
|---|---|
| a link's messages | 512 out, with 512 kB of sets; 32 in; 4 reports; 8,192 packets in flight |
| a peer's aliases, early headers, refused aliases | 1,024, 4, and a bitmap of 8 kB |
| pieces that wait | 4 MB, and 24 kB more for each peer, for 2 s |
| blocks in memory | 128 of each use, and bytes; 16 open requests for a peer; 4 reads |
| answers to Sync, evidence of equivocation | mended as C9 |
| claims | 64 for each root that this node seeks |
| roots for the chain | 4 for each link, and 256 remembered |
| clients' requests; records for clients | 4,096; 4,096 and one for each retained slot |
| subscribers, grants, loads, rosters' fingerprints, dials, scores, shares | one for each link or validator |
| receipts | one for each validator, for the node's own blocks, for 30 s |
| trains | 0.5% of the uplink for all peers |
| followers | the operator's seats, 16 feeds each, one read in a tick, four searches a second |
| a follower's upstreams | 16, each with 16 blocks, 256 waiting chunks for each, and 16 early headers |
| explanations | a fixed number of slots, 4 roots for each, 64 steps for each |
| deleted roots | 32,768 |

## What is bounded only loosely

- Records with custody are bounded by the disk, and a few loops go through all of them once in a slot.
- True headers of old slots are checked as fast as they come. Each is checked once, but liars can save theirs up.
- A node looks at 128 old gaps in custody every 6 s. Tens of thousands of headers with no block behind them delay a real gap by as many such turns. Clients' requests do not wait for them.
- The rate limit on messages is for each link. Those that need no signature are cheap, and their sum has no limit but the downlink.

**A second reader** timed each kind of request against a root that was signed for 20,000 slots. Other fixes had brought back loops over all of them: a Find took 9.5 ms, and a refused header 7 to 9 ms.
A third root of a slot, if a client awaited it, took 1.5 ms to count the catalog, even with its check put off. They now take 14, 2 to 4, and 9 µs, and a plan for such a root 1.5 ms in place of 8.3.
A Sync takes 0.4 ms, at a price of 50, and each other kind that was timed under 7 µs. The test is `no_message_goes_through_all_the_slots_that_one_root_was_signed_for`.
Two of the loose bounds are open bugs: [N-bounds2](bug-N-bounds2-saved-up-headers.md) and [N-bounds3](bug-N-bounds3-junk-gaps.md).

The swarm fuzzer then found two faults of its own, and none of the node's. It did not know that a client's word now gives a stand-in for a slot that has expired or is yet to come, whoever signed the header,
so it now lets a forged block's bytes in if a client has asked for it in such a slot. And it checked every piece that had overtaken its header again with each packet, which could take a minute.
