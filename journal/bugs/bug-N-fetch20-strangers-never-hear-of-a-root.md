# N-fetch20: strangers never hear of a root (narrowed)

**How it showed.** In an attack on the fix of [N-fetch7](bug-N-fetch7-made-up-roots-hide-a-strangers.md), from the asker's end. A node among 135 dials its 81 strangers again and again for a root.
This is how long it took until nine in ten of their chains had heard of it (scripted):

| | before | now |
|---|---|---|
| nothing in the way | 6 s | 6 s |
| a liar has signed a header for the root | under half in 120 s | 17 s |
| the client also waits for four older roots that do not exist | under half in 120 s | 21 s |
| both | under half in 120 s | 16 s |
| it also waits for 16 newer ones | a third in 120 s | 46 s |

**Cause.** A new link was sent Find only for the 16 newest roots that had no header. Its peer keeps the last four for its chain, which were the oldest of those. The other roots were left to the round of the links,
which asks eight in 4 s. In the last row a stranger that has the header and the block is not asked either.

**Fix.** A root is *forlorn* once its client has waited 12 s, if there are strangers and most contacts do not look for it too. Forlorn roots, known or not, draw lots for the last four places on each new link.
They leave up to three of those to younger roots (`recovery/requests.rs`). Nothing changes for a node that has no such root.

**Tests.** `a_liar_that_signs_a_root_does_not_keep_it_…` and `made_up_roots_that_its_client_wants_too_…` in `swarm/tests/seeking.rs`.

**Cost.** Up to four more Finds on each new link, and the stranger keeps that link until its chain has heard of them. Beside a forlorn root, the newest of four younger ones loses its place until it is forlorn too.
And one of the four oldest unknown roots, which was sure of a place, shares half of the places or more, after 12 s, with the other unknown roots that its client alone waits for.

**A later fix.** A root is now forlorn after 3 s, when it is overdue. The five rows take 6, 8, 9, 8 and 38 s, and the tests of the middle three ask for 12 s. From 1.5 s they took 6, 7, 7, 8 and 41.
The cost is that strangers' chains hear 9 s sooner of a block that a lone client waits for and that none of its links offers.

**What is left** is the last row. No order mends it for every number of roots, since a node cannot tell which of them exists. Test: `known_issue_n_fetch20_…`.

**Attacked, and mended** (scripted). With one lot for all, 40 roots that a liar had signed and never sent took an unknown root's place: strangers that could be reached from 13 s on heard of it after 88 s, and after 18 s before the fix.
Known and unknown roots now take the places in turn, and it is 18 s again. Test: `signed_decoys_do_not_take_an_unknown_roots_place_…`.

The rest held. With 4,096 roots wanted, a third that dials again drew 20 Finds on a link, beside the usual round's (`a_new_link_is_asked_little_…`). A third of the links that say they seek the root too left it at 17 s.
A new root behind 40 signed and 100 made-up ones was heard of in 5 s.
