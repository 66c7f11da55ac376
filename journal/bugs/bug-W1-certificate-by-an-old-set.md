# W1: a node certified by the stakes of an old set

**How it showed.** A node lost its disk, and with it the sets that its chain had given. It knew that it was outvoted, and still gave a certificate whose one signer had 1 of 301.

**The cause.** Being outvoted changed only `/readyz`.

**The fix.** A node that is outvoted or behind signs nothing, and makes no certificate of a block that it has signed. It keeps the receipts, and weighs them when it is in step again. A peer that goes by another set is no
witness for a node that starts, so there is no gap before the votes are counted, which in a large network takes many seconds.

**Test.** `an_outvoted_node_neither_signs_nor_certifies`.

**The cost.** A proposer whose chain gives it a set that has begun, before it gives it to the others, waits for them.

**What is left.** Such a proposer does not certify with over half of the stake, as is promised. Test: `known_issue_w1_a_node_that_is_behind_…`.

**Tried.** It was also taken as enough if the others that are in its epoch hold over half of the stake (`confirmed_epoch`). That test then passed, as did the others of readiness and agreement. It was not kept, because of these two histories.
In both, nine have equal stakes in the set that the node knows. Three are silent, and five say that they are nine slots ahead, that they go by that set, and sign.

1. All of that is true. A certificate is owed within 5 s.
2. The chain has had a later set since before the block, in which the five have a tenth of the stake. The node has lost that set, and two of the five have lost it too or were never given it. The other three lie, and are a third of the old set.

The node gets the same messages at the same times, and has the same disk. So whatever certifies in the first gives a false certificate in the second, which is the bug above.
No share rules that out: the present one only needs one more honest validator to lack the set, and a node that nobody shows to be behind or outvoted has no sign of it at all.

## A node that nobody outvotes

**How it showed** (scripted). Such a node certified by the old set, in two ways.

1. Only the node lacked the set, and nobody lied. It had 45% of the old stake, so the two that answered, with 40%, did not outvote it. Their receipts made a certificate with 2 of 21 of the new stake.
2. Of nine with equal old stakes, the node and two others lacked the set, and three lied. The five signed, and had 5 of 306 of the new stake. It made no difference whether the other three were away or told the truth.

**A second fix,** for the first. A receipt does not count while its signer says that it has a later set for the block's slot. Either the signer lies, or the stakes are the wrong ones, so no certificate that is owed needs it.
The receipt is kept, and counts once the node has the set. Test: `the_receipts_of_those_who_have_a_later_set_…`.

**Its cost.** A proposer that is given a set after its peers may wait for it, even if the stakes are the same.
The end of `an_outvoted_node_neither_signs_nor_certifies` wanted a certificate while half of the stake still said that it had a later set, which is this bug. It now wants none then, and one as soon as another peer agrees.

**The second cannot be mended.** Take a history with no later set, in which the five are honest and the other three are away, or lie that there is one. Five of nine are live and honest, so a certificate is owed within 5 s.
The node has the same disk, the same calls and the same messages in both. Only its chain could tell them apart, by giving it the set. Test: `known_issue_w1_a_node_that_nobody_outvotes_…`.

**A third fix,** for signers with no link to the proposer, whose word it never hears. What a collector brings while it says that it has a later set is checked and kept, but counts only once the proposer is given a set for the slot.
Until then it is asked of other collectors as if it had not come, so a liar gains no more than by keeping silent. Also, a word used to count only from the next housekeeping, and a receipt right behind it made a certificate.
Tests: `what_a_collector_with_a_later_set_brings_…`, `a_word_of_a_later_set_…` and `liars_who_claim_a_later_set_…`.

**A fourth fix: receipts name their set.** A collector that lacked the set too, or lied, hid that its signers had it. A signer now gives a collector a second signature, over the block and its set, and the proposer weighs that as it does a link's word.
The receipt itself is unchanged, and so are certificates. A liar can drop a name, so once two thirds of the proposer's contacts are of a release that gives them, a collected receipt with none does not count.
It is asked of other collectors, and the richest such signers are dialled. Tests: `swarm/tests/names.rs`.

**Its cost.** A second signature to make, check and send for each collected receipt. Late in a rolling upgrade, a signer of `1192605` must be dialled, or counts only after 3 s.

**Still open.** A liar can drop a name if the proposer cannot dial its signer ([N-seal1](bug-N-seal1-an-old-collector-stopped-certificates.md)), or while over a third of the contacts are of `1192605` or say so. The proposer then sees just what it does in an upgrade, in which a certificate is owed. Test: `known_issue_w1_a_collector_hides_…`.

**A fifth fix,** found by random history 230013. A peer lists no set that has ended. So where sets were short, a signer that was in the next one already counted at a proposer that lacked both.
A signer now names an ended set to the proposer too, and one whose current set the proposer lacks counts for no earlier slot. Test: `nor_does_it_matter_that_the_later_set_has_ended`.

**In plain use** (random history 91160). A set came 5 s late to the proposer and 7 s late to a signer that had 8 of 12 of the old stake. The third validator had it, and said so. That is the second case above: it may have been lying.
To wait 3 s whenever a peer claims a later set would narrow this, but would let one liar delay every certificate by as much, and was not done.

A word of a set that replaces one of the proposer's counts since [N-sets6](bug-N-sets6-a-lacked-set-between-two-others.md).
