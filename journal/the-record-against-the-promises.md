# The record against the promises

We ran real nodes of 216e2fc7 under load and faults, recorded every call and event, and judged the record. That found four bugs.
No record has wrong bytes, a second signature or a confirmed chunk that was lost.

## The method

There were 41 runs of two to five minutes, with 1,058,106 requests and 1,435 faults. The driver and its checker are not in this repository. [The scripts](../tests/bugs/witnesses) of the four bugs are.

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
