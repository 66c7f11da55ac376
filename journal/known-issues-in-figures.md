# The known issues, in figures

What was measured of the older [known issues](../docs/known-issues.md), and why those that cannot be mended cannot. The README says which are still open.

- **W2: a node with an empty or old disk signs a slot again if all who answer it have lost theirs too, never saw or saved the block, or lie.** With the node itself they must be two thirds of the validators or of the stake (above 128 validators, about half of the stake), or else
  over a third of the stake must be out of reach, and its chain must propose in old slots again, its clock be wrong, or its files be a copy from before its first start. With told slots [no rule can mend this](bugs/bug-W2-signing-twice-after-a-lost-disk.md): the node sees just what it would in a network that must begin.
  With a right clock it takes a start within two slots of signing (or 3 s of shorter ones). The only mend there is to withhold those slots whoever answers, which was tried, and loses blocks that must come. Tests: `known_issue_w2_…`.
- **N-custody34: validator sets that an earlier build deleted have left no mark.** A node that begins in one of their slots goes by the builder's last set there, and so can sign in another's turn.
  With told slots, it is so only if the node had neither kept a block nor signed one since its oldest remaining set began, or that build has run since this one and the file `slots` was not deleted, and its chain then names a slot over a retention old. With a clock, that must be a retention behind. It signs no slot twice.
  It cannot be mended: the disk is that of a node which was given its first sets early, and must sign until they begin. Tests: `known_issue_n_custody34_…`.
- **W9: a node whose disk is full, or far too slow, can lose a block that it called available,** if a peer had signed for that block when its memory was needed, and every other holder then loses it too. That takes over 96 MB of
  unsaved blocks (by default; each takes twice its size). It cannot be mended, since bounded memory cannot hold every block, and a full disk must not stop delivery while peers keep the blocks. The node is not ready meanwhile. It then says "ask again", never *missing*, and it has signed no receipt. Test: `known_issue_w9_memory_…`.
- **W9: if no validator's disk takes anything, verdicts stop** once a node holds 96 MB of unsaved blocks. Gets say "ask again", blocks are still relayed, and all resumes with the first disk. This is the other side of W9:
  bounded memory cannot both deliver every block and keep every block that it has delivered. Test: `known_issue_w9_blocks_…`.
  So a node is not ready once its saves have failed for a second, though at `702784d` a full disk left it ready. Test: `known_issue_w9_a_full_disk_…`.
- **W5: a node that is new, behind or outvoted ends a get with `catching_up`,** for as long as that lasts, where the bytes or *missing* are promised. A follower that is behind does so too, and is not ready.
  The answer comes in time, and a block that the node can get is returned. The node [cannot know](bugs/bug-W5-missing-before-catching-up.md) that the block is missing, and `702784d` said so of blocks that its peers held. So that a follower can tell, its upstreams now also send it their slot. Tests: `known_issue_w5_…`.
- **X5, N-trace1, N-seed1: a proposer can lose its turn while over a third of the stake is down, or has clocks far ahead.** That may be one validator, and the proposer's own disk may be sound. It refuses to sign if it has just restarted, if it has had a new set that the absent have not, or if their clocks say that it is behind.
  That is the price of W1 and W2: it sees what a node sees that has lost its disk or its sets. The block is then never signed, or signed when they return, and `publish` fails meanwhile, so nothing is acknowledged and lost.
  Such a node whose first link is slow to come also withholds a slot that it is told 5 s after its start ([N-audit11](bugs/bug-N-audit11-questions-use-up-a-link.md); test: `known_issue_n_audit11_…`).
  `702784d` published it on time, but could sign twice. Tests, in `scenarios/known-issues`: `X5-a-block-that-never-leaves-among-four.toml`, where 60% of the stake is away and the turn is lost; `N-trace1-a-turn-just-after-a-restart.toml`, where the block is 8 s late; and `N-seed1-a-new-proposer-with-a-third-away.toml`, where one validator with 44% is down.
- **L11: after a stop, `/custody` gives 503 for a block from before it,** from when the clock calls its slot expired until it is deleted. That is a retention at most, and its chunks are served meanwhile. The node cannot tell an absence,
  after which it must not list the block, from a leap of every clock, after which it must. Test: `known_issue_l11_custody_…`.
- **C7: blocks that peers want are refused with half of the room for supplied blocks empty:** from the 201st where 100 slots are retained, and from the 101st for followers, where 400 were promised.
  `supply` gives `TooManySupplied`, and the block is lent, so its asker still gets it. It [cannot be mended](bugs/bug-C7-room-for-supplied-blocks.md): if peers could take it all, one key would stop the chain's own supplies, and any more room passes the disk's bound. Test: `known_issue_c7_…`.
- **N-custody2: a node that replays its chain's history can take over 12 s for a block,** once it has left behind 400 times the largest block or 16,384 blocks within a retention, and asks at once for more than 12 s of
  [its pace](../docs/protocol.md#1-the-network). With slots of 6 s that is eight of the largest, or eight of any size once 32,768 are left behind. Gets say `catching_up` meanwhile. It cannot be mended: the node cannot tell which of
  those blocks are still owed, so it keeps each for a retention, and the disk has a bound. Tests: `known_issue_n_custody2_…`.
- **N-custody7: where the chain tells the slots, blocks that were supplied under a false slot far ahead stay until that slot comes.** Once such mistakes have left 400 large ones, or 2,048 small ones (where 100 slots are retained),
  blocks that peers want are only lent, and at twice that `supply` gives `TooManySupplied` for any other. The node cannot tell that slot from one to which its chain is replaying, and would lose custody if it guessed.
  With slots by the clock such blocks go after a retention. Test: `known_issue_n_custody7_…`.
- **N-edge5: strangers can keep out a follower that its upstream does not name** in `followers`: by taking the open seats, by handshakes from seven real hosts, or by forged first packets at about the rate of the upstream's uplink.
  While blocks leave that uplink no pause, 2,000 forged ones a second made such a dial fail. This cannot be mended, since such a follower has nothing to show that a stranger has not. Links that exist, validators and named followers are not
  affected. Test: `known_issue_n_edge5_…` in `crates/node/src/transport/tests/hostile/unkeyed.rs`.
- **C12: local processes that connect to the API without end, and have more of the CPU than the node, delay some new connections,** those of the chain too. With two of its three cores they delayed one in 15 by 1 to 4 s, and in one run most.
  This cannot be mended on a TCP port, since the kernel drops a connection before it has sent anything. One that has shown the token is not affected, so a chain should keep its own open. Test: `known_issue_c12_…` in `crates/node/src/http/mod.rs`.
- **N-tcp1: where bulk TCP fills every validator's uplink, blocks can miss even the 12 s.** Among eight with 12.5 Mbps and queues of 0.3 s, 2 MB took up to 20 s, and 25 at `702784d` (simulated).
  Test: `scenarios/known-issues/N-tcp1-every-uplink-beside-bulk-tcp.toml`.
- **N-seed2: a follower gets under a tenth of its upstream's uplink while bulk TCP fills that.** With one upstream of 2.2 Mbps, 0.16 MB took 21 s, and with larger blocks it falls ever further behind (simulated).
  `702784d` did much the same. Test: `scenarios/known-issues/N-seed2-a-followers-upstream-beside-tcp.toml`.
- **N-conf3: while a proposer publishes the same bytes in every slot, its followers share one allowance in each,** so those with no other upstream wait for several slots. Six took 13 s for 0.14 MB, and twenty 49 s. A hundred waited until it stopped,
  and so did some of six for 1 MB in slots of 3 s (simulated). `702784d` took under 10 s, but did not count the cap by root. [It is narrowed](bugs/bug-N-conf3-followers-of-a-repeated-block.md). Test: `scenarios/known-issues/N-conf3-followers-of-a-repeated-block.toml`.
- **M7: leeches can make a block with one holder miss its 12 s,** if they far outnumber the honest nodes that draw it from that holder. A lone asker beside L of them gets 0.9/(L+1) of the uplink: 16 MB from 100 Mbps take about 12 s at L = 7.
  No protocol can mend that, since the holder cannot tell which of them is honest, and its uplink cannot serve them all in time. Test: `known_issue_m7_…`.
  Beyond 32 askers the holder favours its contacts, and an asker that is not one gets a quarter of that. Among 1,000 with 333 leeches, a lone asker had 2 MB from 12.5 Mbps 12.1 s after the holder's return (`scenarios/scarce/one-asker-liars-1000.toml` with seed 101, simulated).
  The [other cases among 1,000](bugs/bug-M7-single-chunks-starve-old-blocks.md) were in time, on that one seed. With 44 among 135, 7 MB take 9.7 to 12.2 s, and one seed of 20 was late. Test: `scenarios/known-issues/M7-a-lone-asker-among-leeches.toml`.
- **N-seek2: a block can miss its 12 s if its client has just asked for many roots that have a header and no block.** Each costs a question on every link, and questions have an eighth of an idle uplink.
  With 100 links, the only holder was asked after 7 s behind 90 such roots, and after 15 s behind 250. With 250 links it took up to 15 and 32 s (scripted). Test: `known_issue_n_seek2_…`.
- **M2: above 128 validators, a root that was never announced, and that only a stranger holds, can take over 12 s to find.** The asker must dial every stranger, at 6.5 kB each. In time it reaches about 1,300 for each 10 Mbps of its link,
  and 190 while live blocks flow without a pause. Liars that have the block can put the search off for up to 7 s, by sending most of it slowly, and for longer if they are most of the live validators. Test: `known_issue_m2_…`.
- **N-fetch20: above 128 validators, a root that only a stranger has can take over 12 s if its client also waits for 16 newer roots that do not exist.** It took up to 46 s to ask nine strangers in ten (scripted).
  If only that stranger's chain has the block, four older such roots are enough, and so is a header that a liar has signed for it: 17 to 21 s. Test: `known_issue_n_fetch20_…`.
- **N-fetch23: above 128 validators, a false claim can keep scattered parts apart if everybody asks at once.** After a fetch has failed on a claim of the whole block, a part that turns up later is not fetched
  unless the claims grow or are enough (scripted). Test: `known_issue_n_fetch23_…`.
- **N-trace4: a node that shares one thin path with all but the proposer misses the 2 s,** since it takes that path for its downlink. It puts that to the test only once the block is overdue.
  16 MB over 5 Mbps then took 8 to 10 s, where the proposer could have sent them in one (simulated). Test: `scenarios/known-issues/N-trace4-a-thin-path-to-all-but-the-proposer.toml`.
  Above 128 validators it can miss the 12 s too, if it has never known its downlink to be faster: it has just started with an empty disk, and the roster gives no rate. It then sees what a slow node sees, and does not dial a proposer that is not linked, since that would widen N-trace5.
  With all other holders at 0.2 Mbps, 8 MB among 135 took 17 s on one seed (simulated). Test: `scenarios/known-issues/N-trace4-the-proposer-is-not-linked.toml`.
  Such a node can miss the 12 s in a smaller roster too, if loss spoils the one or two bursts that N-trace5 leaves it. With 10% lost in outages of 100 ms, 4 MB among 40 took 24 s on one seed, and [14 seeds of 110](bugs/bug-N-trace6-a-refusal-after-a-burst.md) missed the 12 s (simulated).
  Test: `scenarios/known-issues/N-trace4-outages-spoil-the-only-bursts.toml`.
  A node that the roster gives a rate has more bursts, and took 13.4 s on one seed. In an earlier build, liars that feign loss and queues took another seed from 12.4 to 14.3 s, and to over 24 with no rate. Test: `scenarios/known-issues/N-trace4-outages-spoil-all-the-bursts.toml`.
- **N-fetch6: a client that asks for very many blocks at once can wait over 12 s, if only scattered parts of them are left.** Every link must be asked about each, and questions have an eighth of an idle uplink.
  With 249 links and 20 Mbps, about 55 blocks came in time (scripted). Fewer can while live blocks flow, or the node's upload is capped. Test: `known_issue_n_fetch6_…`.
- **M3: a block with one holder can miss its 12 s if every validator underrates a slow uplink a hundredfold.** With 4 Mbps and 5% loss, 0.72 MB took 12.2 and 17 s on two seeds of six (simulated).
  Test: `scenarios/known-issues/M3-every-uplink-is-underrated-a-hundredfold.toml`.
- **X5: a proposer that restarts as its block's only holder keeps it for 6 s,** which is half of the 12 s. If its uplink needs longer than the rest to send the block once, the fetch is late: 13.5 s for 1 MB at 1.5 Mbps (simulated).
  Live blocks and their items go first meanwhile: 5 MB at 10 Mbps took 18 s beside them. Tests, in `scenarios/known-issues`: `X5-a-restarted-only-holder-on-a-slow-uplink.toml` and `X5-a-restarted-only-holder-with-a-next-block.toml`.
- **N-ready1: above 128 validators, a node with over about a tenth of the stake can lose a turn in the two slots of its start, if a third of the stake is silent.** The honest others then have little more than liars may, and its jury is too short to tell them apart.
  A node with a quarter lost it with 30% silent, and kept it with 20% (scripted). Test: `known_issue_n_ready1_…`.
- **N-ready12: a node can refuse to vouch for a validator that joins later,** if liars have made it note over 4,096 strangers' headers for a far slot, and its own slot has then leapt beyond that one and come back.
  That lasts until the far slot. Such a validator that needs its word loses its turns in the slots of its start (scripted). It may be one of those strangers, and bounded memory cannot know them all.
  Those that were validators at the leap are not affected, unless there are over 2,500 and the node restarts, or later sets with over 55,000 places in all leave them out. Test: `known_issue_n_ready12_…`.
- **T2: if most nodes lose items that they have confirmed,** as when all but the proposer restart together, the block waits for its proposer's cap to end: 7.8 s when all do. With about half it takes 2.0 to 2.5 s, and with three quarters about 3 (simulated).
  Sending every byte twice does not fit the cap, so only giving up nearly all that `ahead` gains would mend it. That was tried, and so was sending items with no margin, which did not help. Test: `known_issue_t2_a_block_is_late_…`.
- **T1: with four validators, a laggard, a liar and lost packets together can spend a proposer's allowance.** It cannot tell the liar from the one honest receiver, so both need k chunks. That leaves room for about 4% loss
  with a block of 2 MB, and 1.5% with 1.2 MB; from 10% on not even the whole cap would do. With 5%, 23 blocks of 40 were late, most of them over 6 s (simulated). Test: `scenarios/known-issues/T1-a-laggard-a-liar-and-loss-among-four.toml`.
- **X5: a small block can still wait for its proposer's cap to end,** if the uplink is under 1 Mbps and drops many seeds. With the two other entries of X5,
  about one random scenario in 2,000 breaks a promise of time in `swell search`. Test: `scenarios/known-issues/X5-a-small-block-from-a-very-slow-uplink.toml`.
- **T6: a third that colludes can pass the promised 2.8 s where no honest link has much to spare.** They take a whole block each and relay none of it. With 2 MB among nine that all have 12.5 Mbps,
  12 blocks of 180 were late, the worst with 3.3 s (simulated). Test: `scenarios/known-issues/T6-three-of-nine-where-no-link-has-room.toml`.
  If they also subscribe to everybody and never say stop, most blocks are late, and with false losses the worst of 240 seeds took 12.5 s. On 25 Mbps, one block of 36 took 3.0 s.
  Tests, in `scenarios/known-issues`: `T6-three-of-nine-draw-all-they-can.toml` and `T6-three-of-nine-subscribe-and-never-say-stop.toml`.
  Among 48, a third on thin links that talk such a proposer down and lose its seeds made one seed's block take 2.9 s at `1192605`. None of 20 other seeds missed, where 3 did at `702784d`, by up to 1.8 s. That seed and eleven others now hold, though nothing was aimed at it, so `scenarios/attacks/found-thin-entries.toml` must pass.
  A third of 250 that knows the deal, and fills lanes, made the first block take 3.1 s on one seed of five (simulated). Test: `scenarios/known-issues/T6-a-third-that-knows-the-deal.toml`.
  The [threat model](../docs/guarantees.md#threat-model) has two more attacks that once took 2.9 and 3.2 s, with junk and by withholding trains. They have no test, since they [were on time when tried again](bugs/bug-T6-liars-slow-the-proposer.md#the-other-attacks).
- **N-tests1: one proposer that equivocates can make the next honest blocks late.** Among 100, two roots of 4 MB made an honest 2 MB take 3.1 to 4.0 s on three seeds of three, and `702784d` did no better (simulated).
  Among 40, the second block after them took 3.7 s. Among 250, the worst block of `scenarios/attacks/timed-equivocation.toml` takes 2.9 s. [A mend](bugs/bug-N-tests1-an-equivocation-makes-the-next-block-late.md) was undone, since it let liars hold up a block that clients wait for.
  In slots of 2 s that are full, honest blocks then take up to 7.8 s, and the equivocator's own can miss their 12 s.
  Tests, in `scenarios/known-issues`: `T6-an-equivocation-just-before.toml`, `N-tests1-the-second-block-after-an-equivocation.toml` and `N-tests1-an-equivocation-in-full-slots.toml`.
- **M5: where live blocks leave a link only short pauses, catching up is late and makes them late.** With slots of 3 s, on links that move a block in 1.3 s, live ones took up to 2.6 s,
  and in 4 seeds of 20 an old one of the backlog took 27 to 30 s, which is past its deadline. `702784d` did much the same (simulated). Old blocks should get only what live ones leave, but have a quarter of the downlink once a client has waited 3 s, or they might never come.
  Tests, in `scenarios/known-issues`: `M5-live-blocks-with-short-pauses.toml` and `M5-catching-up-with-short-pauses.toml`.
  The second is somewhat worse than at `1192605`: over seven seeds, 56 pairs were late against 43, and an old block on three seeds against one. The worst live block took 2.5 s against 2.6.
  With slots of 2 s it is worse than at `702784d`, since old blocks now have their quarter of the link. The worst live block took 2.9 to 3.7 s on 10 seeds of 12, and 5.7 and 9.2 on the others, where it took 2.5 to 3.0 on five. Test: `M5-live-blocks-with-no-pauses.toml`.
- **N-fetch21: at a node that is catching up, a liar's block that ends just as the next begins can make that one miss the 2.8 s.** It took up to 5.1 s, where `702784d` took up to 3.1 (simulated, six seeds).
  Test: `scenarios/known-issues/N-fetch21-a-timed-block-beside-overdue-ones.toml`.
- **T7: honest networks can pass 2 s.** The figures are simulated, and the tests are in `scenarios/known-issues`.
  - In the first block behind an uplink that many validators share: 2.5 s on average, and up to 3.0. Test: `T7-first-block-behind-a-shared-uplink.toml`.
  - When links change tenfold and a proposer's estimate of its uplink is up to thirty times wrong: up to 2.4 s, in 2 seeds of 20 among four. Test: `T7-a-proposers-estimate-is-thirty-times-wrong.toml`.
  - With blocks over 46 MB, whose chunks take several packets, and 5% loss: 2.1 to 2.2 s for 64 MB. Test: `T7-a-block-of-64-mb-under-loss.toml`.
  - When the proposer's disk is slow to sync, which it must do once before it signs: 2.2 s if that takes 0.5 s. That cannot be mended unless a restart may cost a turn. Test: `T7-the-proposers-disk-is-slow.toml`.
  - In `brief-storm` with the world's delays: 2.1 to 2.3 s, where [the bytes and one crossing of the world](bugs/bug-T7-honest-networks-pass-2-s.md) take 1.996. Test: `T7-brief-storm-around-the-world.toml`.
    With no delays it takes 1.97 s, and on real processes 1.98 to 2.03, by the machine. One run on 10 cores of a busy machine had a p99 of 2.11 s. It needs 100 processes on a quiet one, so CI has no test of it: run `swell testnet scenarios/brief-storm.toml`.
- **R5: above 128 validators, a block waits 6 s for its proposer's cap to end if liars are half of the proposer's random sample.** With a third lying that is about one draw in 300 where turns come without warning,
  and under one in 10,000 elsewhere. After most honest validators were out of reach it is the rule: 6 seeds of 6, 18 s later (simulated). Making the draw fair again left 5 of 20, some with only a third of liars in the sample, and was not kept. Test: `scenarios/known-issues/R5-a-sample-of-liars.toml`.
- **R8: a proposer that has just started can be late, or lose a turn.**
  - A block that is published again after a crash waits up to 6 s, since the node does not know how much of its cap it has spent. With a new allowance it sent the block 4.2 times. Test: `known_issue_r8_a_block_…`.
  - A lost signing guard costs the next turn, however late that comes. A mend was tried, and opened a way to sign twice. Test: `known_issue_r8_a_lost_guard_…`.
  - Where over a third of the stake is behind NAT, such a node cannot reach two thirds, and loses a turn in the two slots of its start. To count only those that it can dial would let liars alone clear it to sign twice. Test: `scenarios/known-issues/R8-a-new-proposer-behind-nat.toml`.
  - Where bulk TCP keeps a second's queue on every uplink, one that is 6 s old waits 4 to 6.5 s for answers before it signs, and its block is not in custody within 5 s. On five seeds of six that was 0.7 to 3.5 s longer than at `702784d`, which missed it too (simulated).
    Test: `scenarios/known-issues/R8-a-new-proposer-behind-tcp.toml`.
- **R4, R6, R7, R9, R12: the 2 s are missed where the [guarantees](../docs/guarantees.md#2-on-time-or-missing) allow more, or promise no time.** Each has had a change tried, which its [journal entry](README.md) measures. The figures are simulated, and the tests are in `scenarios/known-issues`.
  - R4: when a third withhold: 2.1 to 2.3 s. Test: `R4-a-third-withholds.toml`.
  - R12: when they also flood everybody with subscriptions or requests: 2.1 to 2.7 s. Tests: `R12-a-flood-of-subscriptions.toml` and `R12-a-flood-of-requests.toml`.
  - R6: for a block that is fetched by name, as when only k chunks are left: 2.3 to 3.2 s where the links need 1.3, and 12 s are promised. Test: `R6-a-fetch-by-name.toml`.
  - R7: for small blocks behind a large one, on slow links: up to 2.8 s for 100 kB behind 3 MB at 10 Mbps. Test: `R7-small-blocks-behind-a-large-one.toml`.
  - R7: when a hostile proposer sends its block late, half a second ahead of an honest one: 2.6 s. The other order makes an honest late block take 3.1 to 3.3 s. Test: `R7-a-hostile-block-just-ahead.toml`.
  - R9: for a validator that shares its link with bulk TCP, and for everybody if it proposes: 2.4 to 2.9 s. Test: `R9-beside-bulk-tcp.toml`.
  - R9: with three quarters of the validators behind NAT, since there is no hole punching: up to 3.5 s, where the uplinks of the rest need 2.2. Test: `R9-three-quarters-behind-nat.toml`.
- **N-audit9: among eight, most of them on slow links, a receiver with a faster one can pass 1.25 floors and 0.3 s.** With five links of 6 Mbps and a fast proposer, it had some block late on 41 seeds of 60
  (35 at `702784d`), with up to 3.0 s where 2.55 are promised (simulated). Tests: `scenarios/known-issues/N-audit9-a-faster-receiver-among-slow-links.toml` and `N-audit9-slow-links-among-eight.toml`.
- **N-fetch22: validators whose downlinks need 5 s or more for a block can pass 1.25 floors and 0.3 s, most of all if they are many.** With 10 of 30 on 1.6 Mbps, 2 MB took 19 s where 12.8 are promised, and 17 at `702784d` (simulated).
  Test: `scenarios/known-issues/N-fetch22-many-very-slow-downlinks.toml`.
- **N-thin1: among few validators, a very thin path between two regions makes blocks late,** though another validator could carry them round it. With 0.3 Mbps between two pairs of five, the worst block of 1 MB took 2.7 to 4.8 s
  on six seeds, where `702784d` took 5.9 to 10.5 (simulated). Test: `scenarios/known-issues/N-thin1-a-thin-path-among-five.toml`.
- **N-fetch2: a node that has underrated its downlink catches up slowly.** With 4% loss in bursts, one ended its first probes at a third of its 70 Mbps, and needed over 2 s of fetching to correct that.
  Catching up then takes up to 1.9 floors, where 1.5 are usually enough (simulated). No deadline is missed. Test: `scenarios/known-issues/N-fetch2-catching-up-with-a-low-estimate.toml`.
- **N-conf4: a proposer that publishes the same bytes in slots less than 6.2 s apart can pass its cap for that root,** since each of its slots has an allowance and they overlap. With slots of 1 s, six followers drew 1.6 times the cap (simulated).
  Hostile followers drew 2.3 times, and 1.7 times with slots of 5 s. Validators can do it too. [A mend starved followers](bugs/bug-N-conf4-overlapping-allowances.md).
  Tests: `scenarios/known-issues/N-conf4-a-block-repeated-in-short-slots.toml` and `known_issue_n_conf4_…`.
- **T5: an asker that no holder reaches can take a proposer past 2.4 times its block after the 6 s,** by 1.4 times the block and as much again in every 10 s, for each key. Above 128 validators any asker can, and so can a follower, or one that keeps asking the holders for 3 s.
  This cannot be mended: it cannot be told from an honest node that reaches only the proposer and has lost the block, which is owed it within 12 s. Test: `known_issue_t5_an_asker_that_shuns_…`.
  A follower is owed the block but no deadline, so its rate is a [choice](bugs/bug-N-trace3-askers-were-referred-to-slow-holders.md): with a third of it, an honest one waited 26 s. It draws 4.3 times the block in 14 s. Test: `known_issue_t5_a_follower_…`.
- **N-trace5: many honest validators whose downlinks need over 6 s for a block can take its proposer past 2.4 times the block,** after the 6 s, if its allowance is already spent.
  Where their queues do not show that the link is their own, each tests it with two short bursts from the proposer. When 20 of 40 on 2.5 Mbps lost 2 MB and asked again, it sent 2.3 to 2.5 times the block (simulated, five seeds).
  Those whose links have fallen to under a third, or are so overrated in the roster, have more bursts and then ask in the usual way: with 19 of 60 on 1.6 Mbps it sent 3.6 times the block behind policers, and 4.1 behind FQ-CoDel.
  A burst cannot be refused without bringing back [N-trace4's missed 12 s](bugs/bug-N-trace5-slow-askers-pass-the-cap.md). Test: `known_issue_n_trace5_…`.
- **T5: a block that has not spread after the 6 s is seeded on, beyond 2.4 times its size:** 3.6 times, where no entry passed anything on (scripted). The block's survival comes first.
  Test: `known_issue_t5_a_block_that_has_not_spread_…`.
- **T5: a block under 1 MB may pass 2.4 times its size,** by up to 256 kB: 2.7 times for 0.3 MB among 250 in a storm (simulated). This cannot be mended, since headers and handshakes do not shrink with the block,
  and with less a small block is late. Test: `known_issue_t5_a_small_block_…`.
- **T5: items that go ahead and that the block does not use are sent beyond 2.4 times the block,** by up to 2.4 times their own length. This cannot be mended, since they have left before the chain decides on the block.
  Test: `known_issue_t5_items_that_…`.
- **T4: a proposer that loses its disk within its block's 6 s can pass the cap by its handshakes,** if the first three peers to answer it lie or never saw the block, until another sends it the header.
  It then sees what a new node sees, and to limit such a node until a third of the stake has answered was tried: among 120 it lost its next turn. If no peer saw the header, publishing again has a new allowance too. Test: `known_issue_t4_liars_that_…`.
- **N-audit4: a node that alone has another's block can pass the proposer's cap,** if the block has no recipe, or a peer sends it some of the block too. It copies and relays its whole lane, which may be twice the block,
  before it can know that it must send the rest as well: up to 2.2 times the cap among 12. Test: `known_issue_n_audit4_a_lone_entry_…`.
- **M3: while old blocks keep an uplink busy, padding passes its 0.9% of the link's time,** and leeches can bring that about. The uplink is then probed every 4 s, since a low estimate would make those blocks late.
  That took 3% (scripted), and up to 6% behind a policer. Test: `known_issue_m3_…`.
- **X2: a node that has missed some blocks can receive more than its test allows.** For three of 0.3 MB, it got over 1.6 times their size in 4 draws of 32, and up to 1.7 times. In 13 it also got over 625 kB of trains,
  and up to 960, to measure its link (simulated). No deadline is missed. Tests: `known_issue_x2_…`.
- **M8: followers can take a quarter of the uplink from validators' old blocks,** and a read of the disk in every 100 ms. They should get only what validators leave. Live blocks lose nothing.
  With no such share, one validator that keeps asking starves every follower, which breaks the promise that a follower gets every block. Test: `known_issue_m8_…`.
- **C9: only one equivocation in 3 s is told to every link at once,** and none of an old slot or by a capped proposer. Others go to one link in 250 ms, and each peer passes them on, so a node can hear late, or not at all if over 256 wait.
  When all were told at once, liars' old evidence made a block take 8 s. Test: `known_issue_c9_…`.
- **T8: in a small network a proposer gives some seeds to entries that it should pass over,** since [first bursts go by lot, and then evenly](bugs/bug-T8-liars-that-share-a-lane.md). So one that is very far or has not proved itself gets some,
  and one that has been reported for withholding got 7 more (scripted). Where copying is quick, a group is split if monitors could not speak in time. A large block of which nothing is confirmed still has work at the tick after its last seed. By cost alone, liars made a block take 3.6 s. Tests: `known_issue_t8_…`.
- **N-bounds9: three tables pass the bounds that they had at `702784d`.** Sixteen lookups may keep a claim for each link, and not 64. A search may have 400 dials under way, beside the 96. A node keeps each validator's slot, and not eight.
  Each is still bounded, and with [the old bounds](bugs/bug-N-bounds9-three-tables-have-grown.md) blocks do not come or are wrongly called expired. Tests: `known_issue_n_bounds9_…`.
- **N-audit3: with short slots, a short retention can take more than 1.17 times its slots on disk.** By the clock that is one set to under 34 s: 139 slots, where 100 of 100 ms are retained (by arithmetic). A block may come 3 s before its slot, and a node
  that does not trust its clock must keep every block as if it had. It cannot be mended: a block that came on time looks just like an early one under a clock that is ahead, and a shorter lease [was tried](bugs/bug-N-audit3-the-disk-passed-117-slots.md), and deleted the latter while it was owed. The default retention is not affected. Test: `known_issue_n_audit3_…`.
  With told slots it is so for supplied blocks, since a node may be 3 s behind its chain and not know. Where 100 slots of 200 ms are retained, one lasts for 116 counted heights (scripted),
  or 146 if it is supplied while the node is behind (by arithmetic), and its file for up to 8 more. At `1192605` it lasted for 104.
- **N-list1: with short slots by the clock, `/custody` can list an expired block until it is deleted,** if a peer's word on the slot was held up and the peer cannot be asked again, or is late again: at the age of 121, where 100 slots of 100 ms are retained (scripted).
  What is listed is served, and nothing is kept for longer. Such a word looks just like one that shows this node's clock to be ahead, and then the block must be listed. Test: `known_issue_n_list1_…`.
- **L11, L8: the disk can also pass its bound after a stop, and on a chain that outruns its `slot_duration`.** [storage.md](../docs/storage.md#how-much-space) says how much to allow.
  - Time that a node is stopped does not age its custody, since a stop looks like a leap of the clock. After a long one the disk holds up to twice the usual, for one retention, and more if the node is stopped more than it runs.
    It cannot be mended: a node that restarts at once, after every clock has leapt, sees just the same and owes those blocks. Ending their leases early [was tried](bugs/bug-L11-a-wrong-clock-deletes-custody.md), and deleted its custody.
    Frequent restarts kept blocks up to 13 slots too long, a power cut can begin a block's retention again, and a block that is fetched late, as after a pause, has a whole one from then. `702784d` deleted all of these with their slots. Tests: `known_issue_l11_…`.
  - By default a block is not deleted on the chain's word alone, since it is owed ten minutes too. So a fast chain, or a replay, fills more than 117 slots: [the two promises contradict each other](bugs/bug-L8-a-fast-chain-shortens-custody.md) there. The files of the slots that a jump has passed also stay for a retention's running time, with those that are fetched afterwards: three retentions in all at a node that has caught up by one. Tests: `known_issue_l8_…`.
