# A black-box conformance suite

`swell check` was written by the people who wrote Swell, and shares their assumptions. So a project member who
had read neither was given the project's requirements, `docs/`, `--help`, `/openapi.json` and a binary, and asked to
find a broken promise. The result is [`conformance/`](../conformance). All runs below are real processes on
loopback, on a 32-core machine that, until the last eight runs, others were using (load average 30 to 70).

## The promises

The numbers are those of the checks in `conformance/promises.py`. *T* marks those that a slow machine could
break, which `--quick` leaves out.

| source | promise | check |
|---|---|---|
| brief 1 | available only if the bytes re-encode to R; never other bytes for R | 1b, 3a |
| commitment | the root, k and n of a block; chunks and proofs | 1a, 1c |
| brief 2 | every live validator has the block in 2 s at p99, with 30% offline too | 2a *T* |
| guarantees 2 | the bytes, or *missing*, within the client's timeout | 2b *T* |
| guarantees 2 | *missing* is not final: 12 s, while k chunks are in reach; a block that has not got out is sent later | 2c *T* |
| protocol 2 | `wait=dispersed` gives a valid certificate, of the default margin or more | 2d |
| guarantees 2 | the proposer, and `margin` signers, may then die | 2e *T* |
| guarantees 2 | a node that has said *available* counts as k chunks, for 16 blocks even with its archive off or its disk full | 2f *T* |
| brief 3 | an inconsistent root is invalid everywhere, for latecomers too; no peer makes a good one invalid | 3a, 3b *T* |
| guarantees 3 | the evidence can be exported and checked | 3c |
| brief 4 | the proposer sends at most 2.4 B, and 256 kB more under 2 MB | 4 *T* |
| guarantees 4 | so does one that restarts within the 6 s | 4b *T* |
| brief 5 | acknowledged chunks survive restarts, and are served without peers for 100 slots; the same bytes in two slots, for the later | 5a, 5b |
| guarantees 5 | booting with every clock far ahead deletes no custody | 5a, 5b |
| guarantees 5 | older data is pruned | 5c *T* |
| guarantees 5 | after damage a node starts, serves nothing bad, and fetches its custody again | 8b, 1c, 5d *T* |
| guarantees 5 | a full disk stops acknowledgements, shows in the status, and does not stop delivery | 5e, 2c |
| guarantees 5 | a chunk is acknowledged only after it is synced | by hand, below |
| protocol 1, 2 | the schedule, the lanes, and what is signed | 6a, 6b |
| guarantees | an honest node never signs two roots for a slot; having lost its disk, it asks its peers | 7a, 7b *T* |
| guarantees | it then signs nothing until a peer has answered; publishing waits 4 s for that | 7e, 7f *T* |
| guarantees | equivocation is reported, with both headers | 7c, 7d *T* |
| guarantees | an honest peer is never banned | 8a, where nobody lies |
| operating | on SIGTERM a proposer waits for dispersal, and exits with 0 | 9a, 8b |
| storage | a data directory is locked, and refuses another key | 9a |
| OpenAPI, help | statuses, exit codes, the token, publishing again, asking early, epochs kept across restarts | 9a |
| OpenAPI | every failure has a `Problem` body | 9b |
| help | `swell verify certificate` accepts just the valid ones | 9c |

**Promised, and not tested here:** anything at 100 or 1,000 validators, or on capped links with the 2 s
deadline; the relaxed deadlines; CPU and memory; real power loss; clock skew; blocks across a change
of epoch; NAT, IPv6 and small MTUs; that poison stops at the first hop, and the length of bans; the
bandwidth that equivocation costs; the wire format (sections 3 to 6 of protocol.md); `doctor`, `join`
and `roster`; the figures in the README and performance.md, such as a download of 1.2 B. HTTP clients on one machine cannot see most of these.

Nor are these newer promises: that a proposer near its cap answers no handshake; the 96 MB limit on
blocks kept in memory; a clock that leaps under a running node, or is believed after 100 slots; turns
signed in a false future; the leeway at short slots; the limit of 16 future epochs; that a restarted
proposer, given the same bytes, collects receipts and seeds once its 6 s are over; that a node which rebuilds
a root of an equivocation keeps k chunks of it in custody. Both such roots are fetched (2c), but not once all
their other holders have lost their disks. Check 4 sends no flood of handshakes; guarantees.md now admits
that one can pass the bound while `publish` waits for a node to catch up, which the brief does not allow for.

## Method

Each trial starts a network with uneven stakes and declared rates, and records every request, answer,
event, log line and fault. The checker reads only that record. It re-encodes every body with its own
Reed-Solomon code, and takes liveness from the faults that were done, never from a node.

| trial | nodes | what happens |
|---|--:|---|
| `timed` | 32 | 1 kB to 16 MB every 6 s, each published twice; half-way, 10 nodes are killed |
| `chaos` | 20 | 200 slots of 0.6 s, heavy-tailed blocks; up to a third at a time killed, stopped, paused, wiped, rolled back or bit-flipped; proposers killed part-way and on dispersal; custody read at every age |
| `signing`, `signing_by_clock` | 12 | racing publishes, kills in mid-publish, and eleven kinds of restart, each followed by other bytes for the slot |
| `survivors` | 24 | the proposer and the largest signers die; a blackout in custody's last slot, after which just enough holders return to serve an empty node |
| `outages` | 16 | blocks published while every peer is paused or down for 8 or 40 s; a dead lane |
| `disks`, `live_damage` | 12 | full, wiped, rolled-back and rotten disks, at rest and in use |
| `interface` | 8 | blocks from 0 to 46 MB at the changes of shape; bad requests; forged certificates |
| `crooked` | 16 | the testnet's nodes, with 5% loss: five liars, five inconsistent blocks, an equivocation, a latecomer |
| `last_copy` | 12 | one node has 16 blocks, with its archive on, off or on a full disk; all others are wiped, and ask for them |
| `restarted_proposer` | 16 | 7 kB to 4 MB; the proposer is killed once all have the block, restarts at once, and is given the same bytes |
| `clock_leap` | 8 | all boot 10,000 slots ahead, by a moved genesis time; then each boots alone at the right time |

Every run then plants one forgery for each check in a copy of its own record, and fails if the check
does not notice.

## Findings

| | what was wrong | state |
|---|---|---|
| 1 | **An honest node signed two roots.** Where the chain advances the slots, a node whose disk was wiped or rolled back signed again at once, with all 11 peers up and holding the first root: 11 times in 11. With slots by the clock it refused | fixed in `8449a10`; 7b has held since, but for finding 8 |
| 2 | After a wipe, a block that was rightly refused still went into the signing guard. Errors then named a root that was never signed, and the real block could not be published again | fixed in `8449a10` |
| 3 | A 405 had no `Problem` body | fixed |
| 4 | **Rot that a running node found was never mended.** It stopped claiming 87 of its 432 chunks, and had not fetched them 25 s later | fixed: the store reports losses to the protocol; 5d holds in `conformance/run live_damage` |
| 5 | **A node whose directory was deleted under it went on signing receipts**, reported no fault, and had none of those chunks after a restart | fixed: a sync checks the file's name, and the directory is made again; 5b holds in `conformance/run live_damage` |
| 6 | OpenAPI leaves out 401, and the 400, 503 and 507 that some routes give | fixed |
| 7 | A wiped node whose peers are all silent for 4 s signs a second root. The documents admit this, but it could refuse until one peer answers | fixed: 7e finds it twice in the records of `baf6ae3`, and holds now |
| 8 | **A wiped node signed a second root, when 10 of its 11 peers were wiped with it.** Three empty peers' answers were enough for it; it signed 1 ms before it learned of the first root, which the eleventh still held | fixed in `f1eedc2`; 7b holds with the same seed |
| 9 | **A proposer that restarts and is given the same bytes seeds them again, and passes its cap.** For 300 kB it sent 1,109 kB in the 6 s, against a bound of 976 kB | fixed in `5d2cde8`; 4b holds with both seeds |
| 10 | In `last_copy`, the supplying node archived only 3 of 16 blocks: blocks that came due together overflowed a queue. No check failed; it was seen in the record | fixed in `c6a22cd`; 16 of 16 with seed 563090 |

**The last run passed**: one `conformance/run --seed 563090` of `bc4c678`, with the suite unchanged, at a load of 2 to 4.
All 32 checks held over 22,353 requests, and each caught its forgery. `timed` had a p99 of 1.28 s and an upload of at most 2.34 B.

**The run before it passed**: one `conformance/run --seed 563090` of `c6a22cd`, with the suite unchanged, at a load of 1.
All 32 checks held over 22,405 requests, and each caught its forgery. `timed` had a p99 of 1.21 s and an
upload of at most 2.18 B. In `last_copy` the supplying node had archived all 16 blocks; with its archive off,
or its disk full, it archived none and counted 16 as refused. No node's archive queue overflowed. These counts
were read by hand, from statuses taken after the fetches: no check asserts them, and they do not show whether
the blocks were served from the archive or from memory.

**The two runs before that passed.** They were of `5d2cde8`, with the suite unchanged and the two seeds that had
failed, 563090 and 817243, once each. The first began at a load of 26, the second at 2. All 32 checks held in
each, over 22,915 and 22,669 requests, and each caught its forgery. `timed` had a p99 of 1.23 s and 1.27 s, and
an upload of at most 2.18 B. The restarted proposer of the 300 kB block sent 590 kB and 550 kB in all, against
976 kB. At every size its second process accepted the same bytes, and sent 58 to 69 kB.

A second reader read the three newest trials, and these records. Each can fail, but has limits:

- `restarted_proposer` did fail, by finding 9. All peers have the block before the kill, so it would not notice
  seeds that are held for ever. It counts 5.7 s of the 6. It would also pass if the second publish were refused, and
  4b drops a case whose last status comes late; neither happened here.
- `last_copy` shows that one node supplies all 16 blocks: 528 cases a run. It shows less about the archive.
  At the end, that node's status counted only 3 blocks as archived, or 3 or 4 as refused, while most peers had
  archived 15 or 16. The rest presumably came from working memory; the documents do not say when a block is
  archived. (This became finding 10.) A longer wait before the wipe would be a stricter test.
- `clock_leap` does leap, to slot 10,012, and each node then serves its custody alone. It has three blocks and stays
  8 s in the false future, so it tests the boot, and not the limit of 104 slots.

**The two runs before them failed, by finding 9 alone.** They were of `99c5454`, with seeds 563090 and 817243,
once each, on a machine otherwise idle. The ten earlier trials and 30 checks were unchanged, and held;
the last three trials above, and checks 2f and 4b, were new. 31 of the 32 checks held in each, over
23,075 and 22,347 requests, and all 32 caught their forgeries. `timed` had a p99 of 1.20 s and 1.34 s,
and an upload of at most 2.34 B.

Finding 9 came in both, and in the new trial's first run: each time with the 300 kB block, and with
none of the other three sizes. All 15 peers had the block, and the proposer had acknowledged its own
custody, so its disk had the header. It had sent 525 kB, nearly all seeds and proofs, when it was
killed. Within about 3 s it accepted the same bytes, and its second process sent 579 to 584 kB, of which
about 486 kB were the seeds over again. Neither assumption in guarantees.md excused that, and embedding.md calls
publishing again harmless. Check 4 holds a proposer that does not restart to one allowance in the same way.

**An earlier run passed**: one `conformance/run --seed 563090` of `f1eedc2`, with the suite unchanged, at a load
of 7 to 10. All 30 checks held over 18,770 requests, and each caught its forgery. `timed` had a p99 of
1.33 s and an upload of at most 2.34 B.

**The run before it failed.** It was one `conformance/run` of `2d36d4a`, on a quiet machine: seed 563090, all ten
trials, 16,836 requests. 29 of the 30 checks held, and each of the 30 caught its forgery. 7b was broken
in 1 case of 16, by finding 8. `timed` had a p99 of 1.25 s, and an upload of at most 2.17 B for blocks
of 2 MB or more. Loopback has no caps or delay, so that time says little about a real network. No
*missing* came more than 6 ms after its timeout.

Finding 8 is a race, in the step "wipe, all peers but one too" of `conformance/run signing --seed 563090`;
the same step held in `signing_by_clock`. We had thought three answers enough against a liar, and had
not thought of honest peers that know nothing. To wait for every link would cost 3 s after each start
at which one is dead. So only peers that have told us of a block count towards the three; failing that it
takes 16 answers, or everyone's, or the 3 s. The price is that a node restarted in a small network with a
dead member, having missed nothing, may wait those 3 s before it signs. One passing run does not disprove a
race, so `peers_that_lost_their_disks_too_do_not_clear_a_node_to_sign` forces the order; it fails without
the fix. Peers that are all rolled back together can still mislead a node.

Earlier, at `baf6ae3` and a load of 32 to 70, only 5b and 5d were broken, by findings 4 and 5, and
`--quick` passed four times in four with a debug build held to two cores, in about 50 s.

By hand, with `strace` on one node: with `fdatasync` delayed by 3 s, its receipt came after 3.06 s,
though it had the block at 0.04 s. With `fdatasync` failing it gave none, said so in its status, and
took its custody once the fault was lifted. Check 4 relies on the proposer's own count of bytes; for a
4 MB block that was 5,264,656, exactly what `sendmsg` returned plus 42 for each datagram.

### Where the documents were not enough

The second implementation agreed with Swell's roots, proofs, evidence, signatures, schedule and lanes
on its first run, without the golden vectors. commitment.md needed nothing. These had to be guessed
or found by trial, and are now written down:

- the value of `version`, and the encoding of the chain's name;
- how the slot follows from the roster's clock, and for which slots a node will publish;
- how validators with no region are dealt;
- the JSON of a header, a receipt and a certificate;
- that the wire header's "Merkle root" is `tree`, and not the root;
- the default margin, whose "or 16" could be read as a floor.

### The suite's own mistakes

It first counted three things as broken that were not: the testnet's crooked proposer calling its own
block available, requests that were sent with a wrong token on purpose, and a 503 from a node that had
been sent SIGTERM 13 ms before. Each check was corrected to judge only honest, live nodes and real
requests. The first finding appeared only because the quick mode turns the slots by hand,
to be independent of the clock. Both ways are now tried.

A later reader found two more. Alone, `live_damage` failed its own self-check: the forgery for 2b made
an answer 13 s late, and every node of that trial is stopped within 3 s of its answers, so the check
dropped the case as not live. The forgery is now only 10 ms overdue, and puts off that node's faults
with it. It had also shown a real gap: a request that hung until its node was killed was excused. 2b now
asks only that the node was live until the answer was due.

The documents set no time for mending custody, or slack on a timeout. The suite allows 30 s and 1 s.
