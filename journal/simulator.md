# The simulator, and what the search found

## The problem

One box cannot carry 1,000 validators with 16 MB blocks in real time: a block is some 13 million
chunk packets. We wanted to tune the production protocol at that size in seconds, and to replay any
failure exactly. [docs/simulator.md](../docs/simulator.md) says what was built; this is why.

## Choices

**Ticks, not one queue of events.** A single ordered queue cannot use a second core. Lookahead by path
delay gives nothing in `brief`, which has none. But the real node wakes on a tick when it is busy, so
the simulated one wakes only on a 2 ms grid. A datagram then always arrives after the tick that sent it,
and all nodes of a tick can run at once. Links still keep time to the nanosecond. The price is that an
idle node answers a millisecond later, on average, than a real one. We built only this design.

**Real bytes everywhere.** We expected to need stand-ins for payloads, and did not. Hashing every chunk
at every hop is 15% of the CPU time. Only rebuilds and the store are shared in large runs, and a test
shows that the history is the same either way.

**Threads in proportion to the work.** The first version handed every tick to every thread. Most ticks
are nearly idle, and `perf` put about a third of the CPU time in stealing, yielding and scheduling. Now a
tick gets one thread for each 128 due nodes and datagrams.

`swell sim scenarios/NAME.toml --blocks 1`, warm-up included, on a 32-core machine that other work kept
overloaded throughout. The wall times show that load more than they show the simulator.

| | load average | wall | CPU | memory |
|---|--:|--:|--:|--:|
| `tidewater`, every thread on every tick | 31-36 | 13-19 s | 137-150 s | 1.5 GB |
| `tidewater`, threads by work | 49 | 19 s | 110 s | 1.5 GB |
| the same, a later commit | 54 | 42 s | 93 s | 1.5 GB |
| `ten-thousand`, 8 threads at low priority | 45-90 | 261 s | 917 s | 6.1 GB |

These figures are of the first version. [The next section](#making-it-cheaper) has later ones.

**Liars cut pieces out of packets.** Dropping the packet would look like loss, which the protocol
already survives. To add traffic, a liar renumbers the whole link and translates acknowledgements back.

## Making it cheaper

A run of one block at full size cost about 100 CPU-seconds, which is too dear for long runs. The aim was 30 for a
block, and **we missed it: each further block costs 41, down from 80**. The protocol was rewritten between the two commits too. These are user and system seconds of release builds, from
`RAYON_NUM_THREADS=1 swell sim scenarios/NAME.toml --blocks N`. Old and new ran side by side, on a 32-core
machine with a load average of about 30. Such figures move by a third with the load, so compare only within a row.

| | `a64efa2` | `7ffecd7` |
|---|--:|--:|
| `tidewater`, no block: 31 s of starting and idling | 22 | 30 |
| `tidewater`, 1 block | 106 | 65 |
| `tidewater`, 3 blocks | 266 | 146 |
| so each further block, with its 6 s slot | **80** | **41** |
| `scaled`, each further block (1 against 6) | 5.5 | 2.9 |

The steps, each side by side with the one before, on `tidewater` with one block in the dev profile:

| change | gain | history |
|---|--:|---|
| do not hash the proposer's own buffer again, and do not count references to it | 115 s to 76 s | the same |
| file datagrams by thread and by group of machines, with no lock; do not touch idle machines | 74 s to 67 s | the same |
| huge pages for the heap | 55 s to 46 s | the same |
| run the node's own turn | not measured alone | can change: outputs are now obeyed after each input, as in the node |

We had judged hashing to be 15% of the time. It was 32%, and counting references to shared chunks was 4% more.
A cache of hashes would have had to read each chunk to know it. An address needs no reading, and is a
safe name for bytes only if they can never change or be freed. So a large run leaks its blocks on purpose.

What is left is flat: no function of ours has over 4%. A node wakes every 2 ms to handle some 17 packets from as many
peers, and by then 999 others have pushed its state out of the cache. These did not help, or were not worth it:

| tried | result |
|---|---|
| a bitmap of live links, and four code units for the protocol | 75 s to 73 s, and nothing when idle: the same cache lines are missed a little later |
| no debug assertions, and no incremental build | 13% on `tidewater`, none on `scaled`; it would slow each edit of the lab |
| mimalloc | 10-15% more; but it would also be the allocator of the testnet's nodes, which must be the operator's |
| larger thresholds and caches for glibc's allocator | 91 s to 100 s against 96 s, which is noise |
| running each region for several ticks at a time | not built; regions are uneven, and `brief` has no delay to look ahead by |

**Idling is the protocol's cost, not the simulator's.** With the overlay that uses no declared rates, a
node of `tidewater` sends 562 kB of handshakes in its first 31 s, against 250 kB before. Setting the
overlay's `exploration` to 0 brings that to 244 kB, and the idle run from 37 s to 22 s.

**The tests.** The simulator's tests cost 990 CPU-seconds, each run alone on one thread. 610 of those are six
runs of 1,000 validators that certify a 50 kB block, which are exact runs and idle nearly throughout. They gain
little from the above, and we did not shorten them. The test of dripped seeds spent about 40% of its time in the
fetcher, which worked out requests to holders that had nothing to offer. It no longer does, in real nodes either.

## Sharing the node's turn

The simulator had its own copy of the node's loop, and the two had drifted apart. The node obeyed outputs after
each input and renewed the limit on handshakes after each batch; the simulator did neither. The simulator also
started the upload cap for a publish call that the node would have refused.

Now there is one loop, `swell_node::turn`. It did not make the code shorter: a trait and its two
implementations are some 180 lines more than the two copies were. We did not go on to a trait method for each
output. What an output causes is I/O in one and a model in the other, so that would have shared only the `match`.

## Agreement with real processes

p50 agrees within 2%, and p99 within 4%, except in `full-blocks` on one machine, where it is 10.6%
([the table](figures-of-the-first-release.md#how-far-to-trust-it)). The simulator charges nothing for sharing
cores, and there 64 rebuilds start together on 32. We did not add a model of that: it would describe the
testnet, and not a network.

## What the search and the fault scenarios found

All simulated. No seed has ever shown a wrong answer, lost custody, forwarded poison or a ban of an
honest peer. Liveness and the upload cap were another matter: 25 of the first 3,000 seeds failed.

| found by | cause | fix |
|---|---|---|
| `flood`, `replay`, `inconsistent` (p99 3-5 s) | a peer that asked for more than its own downlink carried drove our estimate of our uplink down, by up to 9 times | the estimate falls only while a block spreads, and askers have no vote: `flood` went from 4.4 s to 1.2 s |
| seeds 418, 895, 1722, 1735, 2585 | leeches starved the fetching of old blocks | a quota for each asker; old blocks take turns; askers cannot keep a block "flowing" |
| `withhold` (15 s) | holders that claimed everything ended the search for others | a holder that has failed no longer counts |
| seeds 1751, 1910, 2429, 2571 | entries that withhold | [withholding.md](withholding.md) |
| seeds 69, 2778 | a proposer that restarted had forgotten its ledger | it does not serve its own recent block for one window |
| seed 1726 | the only node that knew a header was not linked, and nobody dialled for headers | dial strangers after 2 s |
| seeds 1000101, 1000121 | dials and reports of load on 150 links cost more than a small block's whole cap | housekeeping waits while the ledger is low |
| seed 1803 and 13 more | a first `Sync` was lost with its connection, so the node never published | ask again on a new connection |

The fixes of the first three rows went in together, so we do not know what each was worth alone.

## Where the harness or a test was wrong

- Plans drew proposers whose disks the harness had made unable to sync. Such a node must refuse to sign.
  They are no longer drawn.
- The simulated client gave up when told to try again in a moment. It now tries again, on the same clock.
- The proposer's counters include what its uplink's queue dropped, and the shaper's count does not. The
  simulator now subtracts those drops from the bytes of other roots before the two are compared.
- The test of replays counted requests served as chunks forwarded. It now counts only what is sent
  unasked, with a limit of 1.25 times a calm run's in place of 1.5.
- Two tests of memory weighed a swarm at one instant, and so measured which blocks happened to be loaded.
  One now compares peaks over seven instants. The other compares what remains when the flood pauses, and
  bounds the loaded blocks apart. Their factors are unchanged.

## The last seven seeds

At `baf6ae3`, five of `0..20500` failed, and two of the large seeds. They had three causes in the
protocol and two in the checker.

**Chunks moved to a new entry without their proofs** (15458 and 19645, P5c). We had blamed the
allowance, for being charged with what our own queue dropped. The traces showed otherwise: enough
chunks got out, and could not be checked (424 and 110 were dropped as uncheckable). Their proofs were
with an entry that had died or was withholding, and by the time that the new entry asked for them the
allowance was gone. A proof now goes again whenever every entry that has it is dead or accused.
Seed 1000012 had stopped failing before this change; we did not find which commit cured it.

**Answers alone broke a small block's cap** (1000150, P4). This showed only once P4 counted control
traffic. With 285 validators, 88 of them lying, the proposer of a 16 kB block sent 472 kB against a
bound of 295 kB. On a cut-down copy with one block, whose bound is 294 kB:

| once half of the ledger's reserve has gone | upload |
|---|--:|
| go on rationing each peer's messages, as before | 629 kB |
| ignore peers' messages | 367 kB |
| take them in, and send no control packet until the window ends | 238 kB |

We chose the last. Its price is that such a proposer looks dead for the rest of its 6 s, and may be
late for a block that overlaps its own.

**The last chunks were asked of one liar after another** (1000150, P2c). A client's node lacked four
chunks for over 12 s. It asked for just those, of one holder at a time, and each failure cost 0.8 s. It now
asks for 16 more chunks for each holder that has failed. With 40 validators, 13 of them dripping, the
slowest fetch of four runs fell from 5.1 s to 2.5 s.

Seed 1000150 takes minutes, so the tests keep a cut-down copy of each half; both fail without their fix.
`swell sim --blocks 6` gave the same p99 before and after all three changes on `brief-storm` (1.946 s),
and 1.738 s before and 1.708 s after on `scaled-storm`.

**The checker was wrong about three** (P4). The promise judges a proposer that also carried another
root by its per-root counters.

- In 13332 and 13683 it served an old root to a node whose *disk* had recovered. The checker allowed
  for that only after a restart. The blocks' own bytes were 104 and 91 kB, against bounds of about 340 kB.
- In 14234 the same validator equivocated inside the window. The lab sends the further roots from
  outside the node, so its counters fell short of the link's count. For such a proposer alone they now
  may, and its own count is still held to the bound. That count is then not checked against the link.

## A clean search is partly luck

`swell search --seeds 0..20500 --threads 6` at `42e3980` ran 20,245 seeds in 224 s, and **none failed**.
The other 255 leave nobody to propose.

`swell search --seeds 1000000..1000300` at `f4891b0` ran 300 large seeds, and **four break P4**. Each is
a block under 50 kB among over 200 validators. All four fail without the silence at the cap too.

| seed | sent | bound | of which the transport's own packets |
|---|--:|--:|--:|
| 1000136 | 959 kB | 274 kB | 682 kB |
| 1000182 | 555 kB | 256 kB | 363 kB |
| 1000253, two blocks | 310 and 289 kB | 302 and 278 kB | 154 and 158 kB |
| 1000278 | 519 kB | 362 kB | 403 kB |

The ledger is charged for the transport's packets and cannot hold them back. They are probably
handshakes, at about 3 kB each: these runs have mass kills, partitions or bans. We have not traced them.
In 1000136 control traffic alone passed the bound and the proposer did not fall silent; we do not know
why. In 1000278 nobody had that block within 6 s, though it came within the search's 12 s.

They were handshakes. When a block goes missing, every waiting node dials the whole roster, the next
proposer included; and a proposer that is cut off from some peers pays 6 kB for each dial of its own.
Since `2d36d4a` such searches leave out the proposers of the moment, and a proposer starts only the dials
that its allowance can pay for.

Then `f1eedc2` changed whom a starting node asks, and so every random draw after it, and two of the
20,245 failed. So we searched five times as many, and found a failure in about every 5,000. Those about
the upload cap have [their own page](the-upload-cap.md).

**A node that had said *available* no longer had the block** (10472, 24887, 41221, 80436). The promise
counts it as holding k chunks. With the archive off or the disk full it kept only its lane, or nothing,
and still told peers that it had everything. When enough others lost their disks, the block was gone.

| option | |
|---|---|
| have the checker ignore *available* when the archive is off | a weaker check, and it would have hidden the full disk |
| keep a block in memory while its custody is unsaved | cured two seeds; 80436 failed |
| **keep k chunks of a root that has a rival** | kept: there the protocol itself lets other lanes refuse it |
| **the archive answers, and what it refuses stays in memory until its room is needed** | kept |

Memory holds 16 such blocks, or 96 MB. The search's blocks are few and small, so it cannot see past
that; [the guarantee](../docs/guarantees.md) says so. This also made the search easier, as fewer fetches
came from custody. So seeds from 500,000 on restart everybody before they fetch, and the tests run the
seeds again with an archive that loses what it takes.

**The harness was wrong about three**, all P4: it added up two equal blocks' counters (52368), had none
for a dead proposer (32423), and overlooked a next block that began in the window's last 50 ms (40573).
An independent review of these corrections, and of counting control by block, found two of them less
strict than before. So the next block must really have been published, and the simulator now counts the
packets that name a block for itself. With the node's own count disabled, that finds 95% or more of it.
The review also found a test whose limit had been loosened from 1% to 2%, which is undone.

## What still fails

Nothing in the search, at `bc4c678`:

| `swell search --seeds` | ran | failed |
|---|--:|--:|
| `0..100000` | 98,661 | 0 |
| `500000..520000` | 19,754 | 0 |
| `1000000..1000300`, the large ones | 300 | 0 |

The rest leave nobody to propose. The large seeds turned up one or two new failures after each of several
changes, so more of them would probably find more. Some fault scenarios
[miss their deadline with other seeds](figures-of-the-first-release.md#the-hard-cases).
