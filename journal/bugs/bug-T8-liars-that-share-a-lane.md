# T8: liars that share a lane spend the allowance

**How it showed.** Among nine real validators on 25 Mbps, three claimed fast links, kept their seeds and said that they were lost. Of six blocks of 2 MB, three took 3.6, 6.2 and 7.2 s,
and the proposer sent 3.7 times its blocks.

| cause | fix |
|---|---|
| An entry could have at risk three times its even share of its *lane's* margin. Three liars can be most of one lane of two | With two or three lanes, the limit is the same for every entry: no third of all may have more than the margin |
| An honest seed that three silent monitors of eight lacked stayed three quarters at risk for good. So honest entries reached their limits, and got a trickle | A seed that has spread, and that only as many lack as may be liars, is not at risk |
| Two liars of four are a lane's median, and won it four fifths of the block. Its two honest members had to copy and relay all that | Among up to 128 validators, a lane's uplink counts for no more than 1.25 times the pace for each member |
| Liars seemed cheapest, and had most of the first second's seeds while honest uplinks stood idle | There, each entry's first burst goes by lot, and one with more than its even share at risk costs 400 ms more |
| Seeds went on until over two thirds of the contacts had signed, which a third can prevent | They also stop once the block has a certificate and is 3 s old |

Where everybody is a contact, the liars are a third of the entries at most. So an even spread brings k chunks to honest entries for 1.5 to 1.7 times the need, whatever is claimed, and only confirmed seeds should move a proposer far from it.

Simulated, with 2 MB and the world's delays, on 20 fresh seeds of 3 blocks:

| a third keep their seeds, and | over 2.8 s, before and after | the worst block, in s |
|---|---|---|
| vouch for each other; nine on 25 Mbps | 9, 0 | 8.48, 1.93 |
| report nothing | 14, 0 | 6.80, 1.81 |
| also say that half were lost | 15, 0 | 6.80, 1.83 |
| the same among 18 | 5, 0 | 6.70, 1.71 |
| vouch for each other; nine on 12.5 Mbps | 53, 10 | never, 3.99 |

The last row is what is left of [T6](bug-T6-liars-slow-the-proposer.md).

**Tests.** `few/three-of-9-vouch-for-each-other` took 3.6 s, and takes 1.4 s; `few/three-of-9-lose-in-one-lane`. The unit tests `seeds_that_only_a_silent_third_lack_…`, `in_a_small_network_the_nearest_entry_…`,
`a_lanes_share_follows_…` and `a_third_that_never_sign_…`.

**Cost.** With mixed links, the mean block moved by −12 to +18 ms among 5 to 48 honest validators (simulated, 4 to 6 paired seeds).

**What failed.** Not counting silent monitors does nothing against those that report. Counting a seed that was taken back against its entry for good made more blocks late (41 of 72, from 33).
A hard even share over all lanes did about 0.1 s better on 12.5 Mbps, but preferred an entry that was known to withhold to an honest one with seeds on their way.
Keeping every lane within a quarter of the median's uplink would overload one whose uplinks are truly thin, and did no better.
Spreading evenly even after the slot's items had shown who is good made a block of `late-on-items` wait for the cap to end.

**What is left.** The lot and the even spread give some seeds to entries that were passed over before. Tests: `known_issue_t8_…`.

**Tried for those.** None was kept. The times are of `few/three-of-9-vouch-for-each-other` on seeds 1 to 21, which takes 1.53 s on average as it is, and no block was late in any row (simulated).

| change | its test | mean, in s | why not |
|---|---|--:|---|
| no lot for an entry with a round trip of over 0.6 s | passes | the same | It withdraws the guarantee that each entry's first burst goes by lot, and gained nothing: 1.88 s with it and without, where half of nine are 620 ms away (18 seeds) |
| no lot once an entry of the lane has proved itself | passes, as does the far entry's | the same | It withdraws that guarantee too. A liar can be the first to prove itself, though no run showed harm from that |
| no cost for more than an even share | the withholder's passes | 1.57 | The nearest entry wins the lane's unconfirmed seeds again, and `in_a_small_network_the_nearest_entry_…` fails |
| that cost also for an entry that is doubted | still fails, from 100 ms of doubt | 1.61, from 20 ms | It is slower |
| bursts as long as copying allows | passes | the same | `where_lanes_are_few_or_copying_is_quick_…` fails: every entry has a group before monitors can speak |
| unconfirmed seeds are taken back no sooner than 0.6 s after the last seed | passes | the same | It only puts the same work off, and with it the mending of a block whose seeds liars all have |
