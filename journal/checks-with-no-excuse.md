# Checks with no excuse

The last release passed its own records, and fresh tests then found over seventy bugs. A reading of the checkers listed what they did not judge. This removes each excuse, or says why it is needed.
It also traces the failures of the nightly job, which had never passed. All real runs had five cores of a loaded host.

## The excuses

| excuse | now |
|---|---|
| A receipt bound nobody if its key had ever run on two nodes | It binds the nodes that ran between the publish and the certificate. If those are several, it fails once all have denied it. Aggregates and liars' blocks bind too |
| A node could say 503 about a debt for ever, and only runs under load asked for debts | Every case ends by asking each node for six. A sound disk may refuse for 12 s |
| Fourteen checks needed equal stakes and no liar | The record has each process's sets, so all apply everywhere |
| Equivocators' cases, ranges and unfinished streams had no check of bytes | They have |
| Six cases with a raised retention had no check of *expired* | It knows each retention that was in force |
| Streams had no time limit, and a node could quit with a positive code | Both fail |
| Random runs under `peers` lost no second guard file with told slots, and had one spare | They do as those with etcd |
| Histories let four labels pass without `--strict` | The labels and the flag are gone |
| A drain was not judged once a third had lost disks at any time | They must have been without their data at once |
| The lab's P5, P2c and Q3 skipped inconsistent roots, and slots with over two | They do not. Q4 still does: [C493](bugs/bug-C493-a-certified-third-root-is-listed-late.md) |
| The lab's term was 100 slots whatever the roster said | It is the roster's |

What remains is in the READMEs of [the checker](../tests/check/README.md#what-is-excused-and-why-it-must-be), [the histories](../histories/README.md#what-is-excused) and [the conformance suite](../conformance/README.md), and in [the lab's predicates](../docs/scenarios.md).

The stricter checker judged about 1,200 runs of cases and four random runs, and the lab's about 900 seeds. They found no loss and no wrong answer. These false alarms shaped the rules:

- A list with `knows_all_proposers: false` has blocks of proposers that it does not name.
- A receipt for a block that was fetched by its root comes with no header.
- Cases publish through the Go client and the command, whose calls are not in the record.
- A corrected region or address makes another set, though the stakes are the same.
- Earlier releases answer lists and readers by their own rules.

## The nightly job

Of 205 cases about wrong answers, six failed. Of 294 others, 30 failed at 3.6 cases to a core, and 26 of those were run again at 0.4.

| cause | cases |
|---|---|
| the starved host | 14 passed again. `test_datagrams_that_come_after_…` needs 132 blocks a second for 500 s, and was not repeated |
| the case needed what claims forbid: a signature with most voters down | two, now with enough voters |
| the case waited for a follower that [must stay unready](bugs/bug-W211-ready-without-a-retained-set.md) | two |
| its set-up fell behind the clock | two |
| the new checks' false alarms | seven |
| bugs, mended | [W490](bugs/bug-W490-a-late-slot-revives-a-deleted-header.md), [O491](bugs/bug-O491-the-dag-example-waits-for-a-lost-turn.md) |
| bugs that had come back, or were listed | C105, since mended; C221 twice; O36; and M45, with 45 to 49% where over half is required, which 0.2.0 passed in its one run |
| unclear | etcd added 6.9 ms to a block of 16 MB, where 5 are allowed. Such cases now run alone |

Two cases of every run [raced](bugs/bug-X492-two-required-cases-raced.md). In a third, `test_nor_do_they_with_a_third_validators_spare_…[peers]`, two promoted spares once heard no quorum for 45 s, though three keys of four were on their side.
We guessed that connection tracking had caught a flow between the two moves of addresses. Fifteen runs with pauses there all passed, so the cause is unknown.

| part | cases | their time, summed | CPU |
|---|--:|--:|--:|
| those that every run had | 700 | 18,500 s | 3,200 s |
| wrong answers, which every run now has | 205 | 9,000 s | 1,900 s |
| the six scripts about wrong answers that every run now has | 6 | 300 s | 500 s, and a build |
| the other nightly cases, less the random and the long | 294 | 12,400 s | 2,900 s |
| controls, less the random, the crowds, the long and those on capped links | 857 | 27,400 s | 4,100 s |

Four controls missed a rate or a time, and one could not set etcd up, at five to ten cases to a core. They were not repeated.

## Power cuts

Thirty cuts each under plain load, with failing calls and on a full disk lost nothing of 2,356 blocks read and 359 sets, and none of 53 slots was signed again. A cut takes 9 s.
The run on a full disk had stopped early because the script took only one of the two reasons that the manual gives for it.

## Tests that passed by their seeds

| test | other seeds that fail | |
|---|---|---|
| `heavy_loss_among_short_reads_…` | 0 of 9 | Mended. Blocks take 2.3 to 2.6 s, so it now lets only P2a break |
| `so_does_every_one_of_150_repairs` | 0 of 300 | The most padding was 90% of the limit |
| `live_blocks_are_on_time_while_…` | 1 of 29: seed 14, with 2.13 s | Open. The missed blocks break P2c on every seed, as the known issues say of such a load |
| `a-block-beside-two-contested-ones.toml` | 0 of 13 break a check; seeds 9 and 12 take 3.1 s | Open. Seed 9203 now takes 2.8 s |
| `a-very-slow-uplink-and-its-own-queue.toml` | 1 of 20: seed 7 breaks P5c | Open. `X5-a-small-block-from-a-very-slow-uplink.toml` expects that |
| `padding_takes_at_most_a_hundredth_…` | 1 of 4: seed 1, where validator 38 sends 1.78% | Open, and listed again. The cause is unknown |
