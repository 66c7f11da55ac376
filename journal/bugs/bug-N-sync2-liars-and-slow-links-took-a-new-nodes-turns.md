# N-sync2: liars and slow links took a new node's turns

**How it showed.** In five ways, when a second reader attacked the fixes of W2 and W3.

1. Among 400 validators, one contact with under a third of the stake said that it was ahead. It outweighed all the other contacts, and the node signed nothing.
2. So did liars that were most of its contacts and named another set, and the node asked nobody else.
3. Among over 128, any 24 contacts could vouch for a wiped node, so liars did by answering first. Scripted, 40 of 400 did.
4. In a new network, each late answer of a liar began the wait of 3 s again.
5. With one of four offline, or three of ten, a publish that came with the start was refused after its 4 s: all 6 and all 5, on real nodes.

**The fix for 1 to 3.** Contacts are counted and not weighed, and they no longer vouch. A *jury* does: a row of validators drawn by a secret lot, by stake, in which one that has not answered counts against the node.
It vouches when some first part of the row has 24 more for than against. For liars alone that is a walk that goes up one time in three, and gets there with a chance of 2⁻²⁴. Each validator's lots are its own, so a set that changes little keeps its jury.

**The fix for 4 and 5.** Only a peer's first answer begins the wait again, and none does once two thirds have answered. The rest then have until 3 s after the start and 2 s after the first answer.
The slow links were the publish's own doing. It caps the upload, and the cap kept 22 kB back from handshakes for the block's control, out of a bucket that starts empty and gains 21 kB a second.
Nothing is kept back now while the block waits for answers. The bucket is the same, so the cap holds as before. On real nodes all 8 and all 8 such publishes went out, in 3.0 to 3.1 s,
and all 7 and all 8 with told slots, in up to 3.8 s. With all four up they took 1.0 to 1.5 s, against 2.3 to 2.5.

**Tests.** In `swarm/tests/readiness.rs`: `one_rich_contact…`, `liars_that_are_most_of_its_contacts…`, `lying_contacts_that_answer_first…`, `nor_does_a_whole_third…`, `a_thousand_begin…`, `liars_that_answer_one_by_one…`,
`with_some_offline_the_first_publish…` and `a_publish_that_waits_for_answers…`. `catching_up.rs` tests the 4 s.

**The cost.** A node of a large network dials some 50 validators more when it starts, and four a second for as long as it has not been vouched for. Among 1,000 with told slots (scripted, 20 seeds) it could sign after 2.5 to 2.8 s, or 3.1 to 5.8 s
if a third were silent; with its turn near, after 2.3 s, or 2.5 to 3.6 s. With half of the stake out of reach it withholds its first slots. If two thirds have all lost their disks, the one peer that remembers has 2 s after the first of them, and no longer 3 s after the last.
The first block of `cold-start` had a p99 of 1.75 s against 1.74 (simulated, mean of 10 seeds), and the same start of 1,000 with 0.5 MB 0.66 s against 0.64 (one seed).
A publish is still refused if the links that it needs take over 4 s, as is promised.

**What failed.** Asking for two thirds of the stake takes 667 handshakes among 1,000, and a capped proposer can afford 3 to 15 a second, so that was not built. For a while a publish waited for 8 s, which broke the promise of an answer within 4 s.
