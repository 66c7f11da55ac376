# The record against the promises

We ran real nodes of 216e2fc7 under load and faults, recorded every call and event, and judged the record. That found four bugs.
No record has wrong bytes, a second signature or a confirmed chunk that was lost.

## The method

There were 41 runs of two to five minutes, with 1,058,106 requests and 1,435 faults. The driver and its checker are not in this repository. [The cases](../tests/regressions/delivery/test_capped_links.py) of its bugs are.

- **Chains:** slots by the clock, told slots, rounds with named proposers, up to three proposers in a slot, fast chains, empty blocks, and sets that change, with and without a last slot.
- **Nodes:** 3 to 14 validators, and two runs of 130 and 132. There were followers, followers of followers, spares, NAT, and a validator with most of the stake.
- **Liars:** one kind equivocates and encodes wrongly. The other sends random, well-signed messages.
- **Faults:** kills, stops, crash loops, pauses, cuts of nodes, groups and random pairs, loss of 5 to 85%, paths that drop long packets, wipes, backups, drains, failing disks, wrong clocks and untold slots.

The checker has 41 checks. We altered one record for each that had a case there, and all 38 noticed.
We also ran ten [random histories](../histories/README.md), two smaller trials of [the audit](../histories/audit/README.md), and eight trials of an earlier audit.
All passed but one of the last, which failed three of its checks. One expects a 404 where a 503 is now right; a refused turn and 1.2 MB of idle upload were not traced.

## What broke

| bug | what happens |
|---|---|
| W163 | A node that has confirmed some chunks of a block says *missing*, even while it knows that it is cut off |
| W164 | Behind a path that drops packets of over 150 bytes, a node stays ready and denies certified blocks |
| K20 | After a spell of loss, a node that proposes often takes its uplink for 0.3 Mbps. Its supplies are then *missing* for over 30 s |
| M39 | For the same reason, its later blocks get no certificate in time, and some reach nobody |

The loss that causes the last two is 30% or more. One run with 5% showed nothing.

## Each promise

The rows are those of the list of promises at 2e02cc78: B from the brief, P from the core documents, and U from those for users.
*Held* is only about what the second column says, which is often a part of a row. It does not close [a known issue](../docs/known-issues.md). Rows on one line share their count of checks.

| rows | what was checked | result |
|---|---|---|
| B1 B2 B4 P1 P22 U1 U11 U54 | right bytes, also with ranges and items | held: 77,307 |
| P2 U52 U60 | one root for the same bytes | held: 15,498. Disk space was not compared |
| P24 | a follower's bytes and verdicts | held, within the first line, with honest upstreams only |
| B5 P5 | one verdict on a liar's block | held: 7,913 |
| P6 | a good block is never invalid | held: 174,172 |
| P7 U15 U148 | `swell verify` | held: 4, for true and altered evidence and certificates |
| P3 U19 | refusals are well formed | held: 177,088 |
| B13 P8 P15 P17 P46 U3 | a node that has heard nobody denies and signs nothing | held: 927. Outvoted nodes were not judged |
| P9 | an owed block is not denied | **broken, W163:** 18 of 54,845. In the three that were traced, the node had under k chunks |
| P11 U2 | a verdict never goes back | held: 57,488 |
| P13 P14 U7 U9 | nothing retained is called expired | held: 172,614. No run lasted ten minutes |
| P16 U8 | a deleted block is not called missing | held: 7,680 of 7,682. One had been published again; the other was not traced |
| B12 P18 U12 | no certified header is denied | **broken, W164:** 1 of 31,884 |
| U16 | a list has each certified block, or is refused | **broken, W164,** in its script |
| P58 P60 | every node lists each certified block | held: 16,075 |
| P20 U72 | events name real blocks; live nodes raise each verdict | held: 231,827; 20,524 |
| P21 U61 U62 U64 | slices are the block; no certified one is abandoned | held: 21,833; 18,360. Six readers that were cut off or losing packets were told *missing* |
| B9 P10 P29 P72 U6 U45 | a client that insists has the block in 12 s | **broken, K20,** in its script. Of 4,232: 2 late after loss, 27 on saturated cores, and 3 `left_set` outside the set |
| P27 U39 | receipts, signatures and stake | held: 15,923 |
| P37 P38 U18 | gathered certificates verify at any node | held: 7,276. None was forged |
| P36 U17 | any node gathers a certificate | held: 1,277 of 1,289. The rest were beside a validator with over half of the stake; the one that was traced lacked a signer |
| P30 P101 | dispersal in 5 s; recovery | **broken, M39:** 14 of 5,380. Nine more, on fast chains, were not all traced; those read were `wrong_time` |
| P31 U40 | `cannot_disperse`, `not_dispersed` | held: once each |
| P41 P43 P48 P51 P52 P53 U36 U37 U110 | no second root is seen for a key's slot | held: 273,976. Only the outcome was judged |
| P42 | signing in turn | held: 20,933 |
| P50 U111 | every member's key has a ready process at the end | held: 34 runs |
| P54 | a lost guard refuses the next slots | held: 3 |
| P56 P61 | equivocation is reported | held: 538. Disk use and the list's mark were not judged |
| P57 U41 | a refused block is not signed | held: 26,891 turns, most of them not refused |
| B3 P65 | 2 s at p99 | held over all runs: 31 of 12,974 were later, at far below the brief's size. **Broken by M39** after loss |
| P71 U4 | a get ends in time | undecided: 312 of 114,309 were late on busy cores, 283 of them in the large sets |
| B6 P75 | the proposer's cap | held: 16 blocks of 1 MB among 8 |
| B7 B8 B14 P85 P86 P87 P89 P92 U13 U73 U103 U105 | confirmed chunks stay listed | held: 158,031. Only the audit's three simulated power cuts test the sync |
| P102 U14 | chunks are served, with proofs | held: 51,019. Six reads of 184,392 got 503, on saturated cores |
| P25 P93 P103 P104 U98 U101 U114 | a ready node has chunks of each certified block | held: 23,642 of 23,645. One follower lacked a block 0.6 s old, twice; one had named its block unobtainable |
| P90 U46 | a wiped node gets its supplies back | held: 799 |
| P94 U94 | a drain loses nothing | held: 1,103 |
| P95 U95 U96 | a draining node confirms nothing | held: 3,212 |
| P97 U78 | confirmed sets stay | held: 4,959, in the histories |
| P99 U108 | an upgrade keeps what was confirmed | held: 3 histories |
| P106 P107 P108 U102 | full, failing and slow disks | held as to custody and recovery, within the lines above. The status was not judged |
| P111 | files are deleted under a running node | held: 1 trial |
| P117 P120 | old blocks leave the list of custody | held: 126,041, with a bound of 3.3 retentions. Two more were within a fast chain's ten minutes |
| P113 P114 P127 U104 | nodes start, stop and never abort | held: 1,933. A locked directory and another key's were refused |
| P130 | no honest peer is banned | held: 22,735 statuses |
| P132 U120 | wrong tokens get 401 | held: 96. The read token was not tried |
| P133 | no secret is shown | held: 999 |
| P134 U115 | an unlisted follower gets no link | held: 1 |
| U29 U31 U48 U55 U58 U137 U157 | documented refusals and limits | held: one case each |
| B10-11 P4 P12 P19 P23 P26 P28 P32-35 P39-40 P44-45 P47 P49 P55 P59 P62-64 P66-70 P73-74 P76-84 P88 P91 P96 P98 P100 P105 P109-110 P112 P115-116 P118-119 P121-126 P128-129 P131 P135-138 | the rest of the core | not exercised, or with no check of its own |
| U5 U10 U20-28 U30 U32-35 U38 U42-44 U47 U49-51 U53 U56-57 U59 U63 U65-71 U74-77 U79-93 U97 U99-100 U106-107 U109 U112-113 U116-119 U121-136 U138-147 U149-156 U158-185 | the rest for users and operators | not exercised, or with no check of its own |
| R1-15 X1-21 | relaxations of the rows above | not judged apart |

## What this does not show

- The five cores were often full, and always in the large sets, so times mean little. The run of 132 did not reach its end.
- Data was on tmpfs, and most blocks were under 100 kB.
- In six runs a mistake of the driver kept some nodes from starting. Their checks of starts, recovery and insisting clients are left out.
- The checker excuses *expired* of bytes that only a follower was supplied with, and `left_set` at a validator whose sets have expired.

## The last record

This is [the record's own run](../tests/bugs/ledgers/promises/README.md) on a debug build of 5765863b, with `--seed 1`: 16 modes with 330,084 requests and 495 faults, and one case for each promise that a random load does not reach.
Only the fix of C159 came later. It exercised 277 of the 373 rows, and broke 36. It has no wrong bytes, second signature or lost confirmed chunk. Sets had ten validators at most, data was on tmpfs, and there were no power cuts.

| where | what broke | bug |
|---|---|---|
| the mode `loss` | every check of time, readiness, certificates, events and drains in the table, and six of the denials of a block that is owed in part | M49, and probably W185 |
| the mode `disks` | six such denials at a node with a damaged disk; a follower was ready without two blocks within 2 s of losing its directory | not traced |
| the mode `told-spares` | a node that had not been told its slots for over a second published in an old one | not traced. The promise goes by the node's own slot, and the checker by the chain's |
| the cases | ten blocks of 60 kB cost the slow validator 1.22 MB, where the check allows 0.9 | listed as a known issue |

The other 13 modes broke nothing. Rows on one line have the same counts. *Known* counts breaks that a relaxation of the list describes. A line names at most three of its checks, and each covers only a part of its row.

| rows | checks | breaks | known | what was checked, or what broke |
|---|--:|--:|--:|---|
| B1 B2 B4 P1 P22 U54 | 33,049 | 0 | 0 | never other bytes |
| B3 P65 R1 | 3,137 | **21** | 3 | blocks come in two seconds: 21; known beyond the p99: 3 |
| B5 B11 P5 P126 R6 | 583 | 0 | 0 | a bad block is never available |
| B6 P75 | 12 | 0 | 0 | the cap belongs to the root, the upload is capped |
| B7 P87 P89 | 86,035 | 0 | 0 | an owed block is not denied, custody is kept |
| B8 | 160,600 | 0 | 0 | an owed block is not denied, an owed block is served, custody is kept |
| B9 | 484 | 0 | 0 | a client that insists gets the block, blocks come in two seconds |
| B12 | 54,527 | **92** | 0 | a calm network answers: 92 |
| B13 | 20,325 | **9** | 9 | signs only in turn: 1; a ready node has its share: 8; known R13: 9 |
| B14 | 87,951 | 0 | 0 | a drain loses nothing, a ready node has its supplies back, an owed block is not denied |
| P2 | 4,239 | 0 | 0 | lengths at the edges, one root for the same bytes |
| P3 R5 U19 | 55,530 | 0 | 0 | refusals are well formed |
| P4 X5 | 2 | 0 | 0 | a certified block over the limit, over the limit |
| P6 | 65,493 | 0 | 0 | a good block is never invalid |
| P7 | 22 | 0 | 0 | evidence verifies offline |
| P8 P15 | 1,308 | 0 | 0 | a node that heard nobody denies nothing |
| P9 | 24,602 | **12** | 0 | a block that is owed in part is not denied: 12 |
| P10 P29 R3 | 2,486 | **3** | 0 | a client that insists gets the block: 3 |
| P11 | 23,661 | 0 | 0 | a verdict never goes back |
| P12 | 3 | 0 | 0 | a failing disk still gives blocks |
| P13 P14 R14 X8 U9 | 69,363 | 0 | 0 | a retained block is not expired |
| P16 U8 | 2,093 | 0 | 0 | a named old slot, an old block is not missing |
| P17 | 1,311 | 0 | 0 | a node that heard nobody denies nothing, an outvoted node, past the last slot blocks come |
| P18 U12 | 23,073 | 0 | 0 | a certified header is not denied |
| P20 | 71,000 | **9** | 0 | a live node raises every verdict: 9 |
| P21 | 14,934 | 0 | 0 | a broken stream is abandoned, a certified block is never abandoned, slices are the block |
| P24 | 29,440 | 0 | 0 | never other bytes |
| P25 | 13,591 | **11** | 9 | a client that insists gets the block: 3; a ready node has its share: 8; known R13: 9 |
| P26 P134 U116 | 1 | 0 | 0 | an unlisted follower |
| P27 | 4,677 | 0 | 0 | certificates are sound |
| P28 P92 R9 U13 | 61,455 | 0 | 0 | custody is kept |
| P30 | 1,527 | **2** | 0 | dispersal returns: 2 |
| P31 U40 | 2 | 0 | 0 | cannot disperse, too few are up |
| P32 P33 | 3,016 | 0 | 0 | certificates are sound, no certificate by an old set |
| P34 | 2,226 | 0 | 0 | aggregates verify, another set refuses a certificate |
| P35 | 1 | 0 | 0 | a follower gives no receipt |
| P36 | 768 | **1** | 0 | any node gathers a certificate: 1 |
| P37 P38 | 3,227 | 0 | 0 | aggregates verify |
| P39 | 3,891 | 0 | 0 | aggregates verify, an edited certificate is refused, another set refuses a certificate |
| P40 | 3 | 0 | 0 | a bad set, a false proof of possession |
| P41 R11 | 91,497 | 0 | 0 | one signature |
| P42 | 6,287 | **1** | 0 | signs only in turn: 1 |
| P43 P44 | 91,498 | 0 | 0 | an emptied node waits for peers, one signature |
| P46 | 2 | 0 | 0 | an emptied node waits for peers, past the last slot |
| P47 | 289 | 0 | 0 | past the last slot, signs only in turn |
| P48 | 8,108 | 0 | 0 | a spare stands by, one signature |
| P49 | 8,108 | 0 | 0 | a cut off twin signs nothing, one signature |
| P50 | 8,110 | 0 | 0 | a spare takes over, all recover, one signature |
| P51 U37 | 8,107 | 0 | 0 | one signature |
| P52 | 92,281 | 0 | 0 | a restart ends a stream, an honest stream is not contradicted, one signature |
| P53 U36 | 91,498 | 0 | 0 | one signature, other bytes for a slot |
| P54 | 1 | 0 | 0 | a lost guard |
| P56 | 21,182 | 0 | 0 | evidence verifies offline, only equivocators are marked |
| P57 | 8,556 | 0 | 0 | a refusal signs nothing, a refused block is not signed, overload is refused |
| P58 | 2,796 | 0 | 0 | a list has every certified block |
| P59 | 1 | 0 | 0 | the same bytes twice |
| P60 | 32,385 | 0 | 0 | a list has every certified block, one signature |
| P61 | 21,160 | 0 | 0 | only equivocators are marked |
| P63 | 1 | **1** | 0 | small blocks cost little: 1 |
| P64 | 1 | 0 | 0 | no ahead |
| P66 | 1 | 0 | 0 | a slower link |
| P70 U43 | 1 | 0 | 0 | overload is refused |
| P71 U4 | 44,544 | 0 | 0 | a get ends |
| P72 | 1 | 0 | 0 | old blocks come |
| P74 U118 | 1 | 0 | 0 | a follower of the proposer |
| P76 | 1 | 0 | 0 | the cap belongs to the root |
| P79 | 1 | 0 | 0 | a streams cap |
| P85 | 9,109 | 0 | 0 | a failing disk confirms nothing, custody is kept |
| P86 | 176,360 | 0 | 0 | an owed block is not denied, an owed block is served, chunks are proven |
| P88 U30 | 1 | 0 | 0 | a false jump |
| P90 U46 | 458 | 0 | 0 | a ready node has its supplies back |
| P91 U50 | 687 | **1** | 0 | a validators supply can be fetched: 1 |
| P93 P104 R13 | 12,732 | **8** | 9 | a ready node has its share: 8; known R13: 9 |
| P94 U94 | 1,929 | **1** | 0 | a drain ends in a calm network: 1 |
| P95 | 830 | 0 | 0 | a drain outlasts a restart, a draining node confirms nothing |
| P97 | 1,077 | 0 | 0 | a confirmed set stays |
| P99 U108 | 2 | 0 | 0 | an upgrade keeps blocks, an upgrade keeps the guard |
| P100 | 12,263 | 0 | 0 | custody is kept, lost hints |
| P101 | 8,873 | **98** | 0 | a client that insists gets the block: 3; dispersal returns: 2; all recover: 1; a calm network answers: 92 |
| P102 | 16,432 | 0 | 0 | a flipped bit, chunks are proven, nodes start and stop |
| P103 | 13,190 | **8** | 9 | a ready node has its share: 8; known R13: 9 |
| P105 | 2 | 0 | 0 | a bad chunk is fetched again, a flipped bit |
| P106 | 9,120 | 0 | 0 | a disk recovers, a failing disk confirms nothing, a failing disk is reported |
| P107 | 9,108 | 0 | 0 | all recover, custody is kept |
| P108 | 9,110 | 0 | 0 | a failed read, a read is tried again, all recover |
| P111 | 1 | 0 | 0 | a deleted directory is refilled |
| P112 | 1 | 0 | 0 | a replaced directory is refilled |
| P113 | 674 | 0 | 0 | nodes start and stop, other files stay, the directory is locked |
| P114 | 673 | 0 | 0 | another keys directory, nodes start and stop |
| P115 | 1 | 0 | 0 | another set for a slot |
| P116 | 2 | 0 | 0 | a damaged set, a damaged set is given again |
| P117 P120 | 48,166 | 0 | 0 | old blocks leave |
| P118 U53 | 1 | 0 | 0 | space for a block |
| P119 | 1 | 0 | 0 | stored once |
| P124 U58 | 1 | 0 | 0 | too much ahead |
| P127 | 783 | 0 | 0 | logs have no secret or panic, nodes start and stop |
| P128 | 6,868 | 0 | 0 | memory is bounded |
| P130 | 6,868 | 0 | 0 | no honest peer is banned |
| P131 | 2 | 0 | 0 | event streams are limited, searches are limited |
| P132 | 7 | 0 | 0 | a wrong token, the read token changes nothing |
| P133 | 111 | 0 | 0 | logs have no secret or panic |
| P136 | 1 | 0 | 0 | other wire versions |
| P137 | 2 | 0 | 0 | another keys directory, signatures bind the chain |
| X7 | 2,092 | 0 | 0 | an old block is not missing |
| X11 | 12,733 | **8** | 9 | a ready node has its share: 8; known R13: 9 |
| U1 | 33,632 | 0 | 0 | a bad block is never available, never other bytes |
| U2 | 23,683 | **12** | 0 | a block that is owed in part is not denied: 12 |
| U3 | 1,309 | 0 | 0 | a node that heard nobody denies nothing, past the last slot nothing is missing |
| U5 U51 | 1 | 0 | 0 | a wanted block is supplied |
| U6 | 2,487 | **3** | 0 | a client that insists gets the block: 3 |
| U7 | 5,808 | 0 | 0 | a retained block is not expired |
| U10 | 1 | 0 | 0 | over the limit |
| U11 | 33,050 | 0 | 0 | never other bytes, range past the end |
| U14 | 77,215 | 0 | 0 | a failed read, chunks are proven, custody is kept |
| U15 | 23 | 0 | 0 | evidence verifies offline, no evidence of a good block |
| U16 | 20,128 | **92** | 0 | a calm network answers: 92 |
| U17 | 23,841 | **1** | 0 | any node gathers a certificate: 1 |
| U18 | 3,889 | 0 | 0 | aggregates verify, an edited certificate is refused |
| U20 U38 | 1 | 0 | 0 | the same bytes again |
| U21 | 1 | 0 | 0 | explain |
| U24 | 1 | 0 | 0 | the directory is locked |
| U27 U33 | 1 | 0 | 0 | a builder with no stake |
| U28 | 1 | 0 | 0 | slots may differ |
| U29 | 28,234 | 0 | 0 | a slot too high, going back, true slots names and sets are taken |
| U31 | 28,232 | 0 | 0 | true slots names and sets are taken |
| U32 | 415 | 0 | 0 | a client that insists gets the block |
| U35 | 3 | 0 | 0 | a far slot, out of turn, too large |
| U39 | 4,678 | 0 | 0 | certificates are sound, swell verify |
| U41 | 8,555 | 0 | 0 | a refusal signs nothing, a refused block is not signed |
| U42 | 1 | 0 | 0 | advice |
| U45 | 89,207 | **4** | 0 | a client that insists gets the block: 3; a validators supply can be fetched: 1 |
| U47 | 1 | 0 | 0 | room for a live block |
| U48 | 1 | 0 | 0 | supplies are limited |
| U49 | 3 | 0 | 0 | a supply is not saved |
| U52 | 4,231 | 0 | 0 | one root for the same bytes, stored once |
| U55 | 2 | 0 | 0 | an item cut short, an item too long |
| U56 | 2 | 0 | 0 | known, known is cached |
| U57 | 2 | 0 | 0 | ahead out of turn, no ahead |
| U59 U109 | 1 | 0 | 0 | no cache |
| U60 | 4,232 | 0 | 0 | a stream, one root for the same bytes, swell publish stream |
| U61 | 18,622 | 0 | 0 | a certified block is never abandoned, a reader gets a certified block, slices are the block |
| U62 | 3,689 | 0 | 0 | a reader gets a certified block |
| U63 | 1 | 0 | 0 | a reader names a proposer |
| U64 | 7,294 | 0 | 0 | slices are the block |
| U65 | 1 | 0 | 0 | a slice is cut early |
| U66 | 1 | 0 | 0 | a stream too late |
| U67 | 786 | 0 | 0 | a broken stream is abandoned, a broken stream uses its slot, a restart ends a stream |
| U68 | 1 | 0 | 0 | a stream too large |
| U69 | 1 | 0 | 0 | an idle stream |
| U70 | 1 | 0 | 0 | a streams bytes again |
| U71 | 1 | 0 | 0 | swell publish stream |
| U72 | 5,507 | **9** | 0 | a live node raises every verdict: 9 |
| U73 | 61,478 | 0 | 0 | a follower gives no receipt, custody is kept, evidence verifies offline |
| U74 U75 U76 | 219,830 | 0 | 0 | events go on after a break |
| U78 | 29,309 | 0 | 0 | a confirmed set stays, true slots names and sets are taken |
| U80 | 1 | 0 | 0 | a new sets first block |
| U81 | 1 | 0 | 0 | told late |
| U82 | 1 | 0 | 0 | no certificate by an old set |
| U83 | 2 | 0 | 0 | another set for a slot, sets go in order |
| U84 | 17 | 0 | 0 | future sets |
| U85 | 3 | 0 | 0 | a set within another, past the last slot, past the last slot blocks come |
| U86 | 2 | 0 | 0 | a bad set |
| U87 | 4 | 0 | 0 | a bad set, a false proof of possession, a true entry |
| U88 U91 | 1 | 0 | 0 | a reload takes an epoch |
| U92 | 1 | 0 | 0 | an outvoted node |
| U93 | 1 | 0 | 0 | a certified block over the limit |
| U95 | 9,383 | 0 | 0 | a draining node confirms nothing, a refused block is not signed |
| U96 | 831 | 0 | 0 | a drain is cancelled, a drain outlasts a restart, a draining node confirms nothing |
| U97 | 1 | 0 | 0 | a followers drain waits |
| U98 | 13,191 | **8** | 9 | a ready node has its share: 8; known R13: 9 |
| U99 | 1 | 0 | 0 | a lost supply is named |
| U100 | 1 | 0 | 0 | only the key is needed |
| U101 | 902 | **2** | 3 | a ready node has its share: 2; known R13: 3 |
| U102 | 11 | 0 | 0 | a disk recovers, a failing disk is reported, a failing disk still gives blocks |
| U103 | 5,581 | 0 | 0 | custody is kept |
| U104 | 672 | 0 | 0 | nodes start and stop |
| U105 | 90,896 | **93** | 0 | all recover: 1; a calm network answers: 92 |
| U106 | 2 | 0 | 0 | other wire versions, swell version |
| U107 | 1 | 0 | 0 | no downgrade |
| U110 | 16,663 | 0 | 0 | a refused block is not signed, a spare stands by, a spare takes no supply |
| U111 | 1,101 | 0 | 0 | a ready node has its share, a spare takes over |
| U112 | 1 | 0 | 0 | a cut off twin signs nothing |
| U113 | 2 | 0 | 0 | a follower does not publish, a follower of the proposer |
| U114 | 11,283 | **8** | 9 | a ready node has its share: 8; known R13: 9 |
| U115 | 2 | 0 | 0 | an unlisted follower, too many followers |
| U119 | 1 | 0 | 0 | a follower in a set |
| U120 | 6 | 0 | 0 | a wrong token, open paths, tls |
| U121 | 7 | 0 | 0 | the read token changes nothing, the read token reads |
| U122 | 5 | 0 | 0 | open paths, the socket is removed |
| U123 | 1 | 0 | 0 | tls |
| U124 | 1 | 0 | 0 | ca file |
| U125 | 1 | 0 | 0 | the monitor |
| U126 | 1 | 0 | 0 | join writes private files |
| U127 | 1 | 0 | 0 | a readable key |
| U128 | 3 | 0 | 0 | forms of a key, no key |
| U129 | 4 | 0 | 0 | a bad address |
| U131 | 1 | 0 | 0 | a flag beats the rest |
| U134 | 1 | 0 | 0 | an idle connection |
| U135 | 1 | 0 | 0 | a stalled body |
| U137 | 1 | 0 | 0 | event streams are limited |
| U138 | 1 | 0 | 0 | searches are limited |
| U140 | 1 | 0 | 0 | a long head |
| U141 | 1 | 0 | 0 | refusals are counted |
| U142 | 2 | 0 | 0 | swell get |
| U143 | 1 | 0 | 0 | swell read |
| U144 | 14 | **1** | 0 | a drain ends in a calm network: 1 |
| U145 | 1 | 0 | 0 | swell doctor |
| U146 | 1 | 0 | 0 | swell status |
| U147 | 2 | 0 | 0 | swell blocks, swell publish |
| U148 | 23 | 0 | 0 | evidence verifies offline, swell verify |
| U149 | 7 | 0 | 0 | a failing disk is reported, open paths |
| U150 | 1 | 0 | 0 | the log |
| U151 | 5 | 0 | 0 | metrics |
| U154 | 217 | 0 | 0 | a client that insists gets the block |
| U155 | 1 | 0 | 0 | an mtu of 1280 |
| U156 | 1 | 0 | 0 | a link is measured |
| U157 | 1 | 0 | 0 | a ceiling |
| U161 | 1 | 0 | 0 | the python client |
| U166 | 2 | 0 | 0 | the python client, the python client raises |

**Not exercised:** B10, P19, P23, P45, P55, P62, P67, P68, P69, P73, P77, P78, P80, P81, P82, P83, P84, P96, P98, P109, P110, P121, P122, P123, P125, P129, P135, P138, R2, R4, R7, R8, R10, R12, R15, X1, X2, X3, X4, X6, X9, X10, X12, X13, X14, X15, X16, X17, X18, X19, X20, X21, U22, U23, U25, U26, U34, U44, U77, U79, U89, U90, U117, U130, U132, U133, U136, U139, U152, U153, U158, U159, U160, U162, U163, U164, U165, U167, U168, U169, U170, U171, U172, U173, U174, U175, U176, U177, U178, U179, U180, U181, U182, U183, U184, U185.
