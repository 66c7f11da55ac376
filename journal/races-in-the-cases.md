# Races in the cases on real processes

Two runs of CI in a row failed on about one of the 458 cases. We ran CI's selection in a loop on a loaded machine, and traced each failure.

| round | at once | passed | failed |
|---|---|---|---|
| 1 | 24 | 408 | 1: the takeover among 20 |
| 2, on 1.7 cores, cut short | 28 | 398 | 26, nearly all from starvation |
| 3 | 9 | 449 | 1: the takeover among 20 |

The starved round was still of use, since it showed which set-ups count on a fast machine. In round 3 we also logged how much of its limit each successful wait had used. None used over 63%.

## The takeover with a shared guard

With 6 of 20 validators offline, a spare or a new host must have a block certified within 5 s of a crash. The lease takes 2.1 to 2.6 s to move. We recorded the new process's links, and each peer's events, and found three causes for the rest.

1. **A publish held its caller after its slot had passed.** A node that has yet to hear a quorum cannot rule out that an old slot has its own block, so it waited the whole 4 s. A chain that offers one block at a time then lost a second. A call that began in time now ends with its slot.
2. **Peers set the new links aside for half a second,** until the old link had been silent. Seeds and requests for receipts were lost meanwhile. The newest lease now gets the link at once. That replaces the shorter wait for leased processes.
3. **Two dials to dead peers stopped all others for 2 s.** Under the proposer's cap, handshakes leave half of the burst to the block's control, and the rest pays for two dials. With three or four links, too few lanes have seeds and collectors. A guarded process with under two links for each lane now keeps no such reserve.

| build | runs | mean | slowest | over 4.5 s |
|---|---|---|---|---|
| before | 14 | 4.0 s | 5.2 s | 4 |
| with 1 | 9 | 3.7 s | 5.0 s | 2 |
| with 1 and 2 | 26 | 3.5 s | 5.1 s | 3 |
| with all three | 28 | 3.3 s | 4.3 s | 0 |

The load varied between these runs, so the means are rough. With 1 and 2, three runs of eleven also failed while six other cases shared two cores with them.

What failed:

- Prompting leased connections every 100 ms gained nothing that we could measure (9 runs, mean 4.0 s).
- We first dropped the reserve only until the signer's evidence was complete. Three answers complete it, so the stall remained.
- Not counting a dial after its last packet would be unsafe: a spare's dials wait in the transport while it stands by, and look old.

What is left: a new host starts with an empty cap of 21 kB a second, a live peer costs about 5 kB, and a dead one 6.5. If its first four or five dials all go to dead peers, it can still be late. That is one draw in 260 to 2,000 here.
A node with no shared guard keeps the reserve, since it has dialled a quorum before it signs.

## Faults of the cases

| kind | where | now |
|---|---|---|
| An outcome that the earlier release decides by a race | It leaves two spares if either host ends before it has heard of the other's stop | The case reads both roles from the old disks, and promotes only if both are spares |
| Binary data read as text | etcd's enrolment has a slot. One of 10, 13 or over 127 broke the rig's parser | It reads JSON |
| A fixed time for a state | 0.4 or 1.5 s for a stream's first slice; 25 s for 100 blocks | They wait for the slice, and the blocks |
| A line's position | A feed begins with an outage if its node started over a retention after genesis | The case takes the block's line |
| Starts that eat a schedule by the clock | Three cases of a change of sets | Nodes start together, or before the slot is chosen |

We did not have the new release choose between two such spares. Peers keep a release that names the old spare's process, but a process can be a spare twice under one name, so a stale release could activate it beside its twin. That risk would save one `swell promote`.

## Found and not mended

- **A feed whose log was lost can end empty just after a start.** We first took that for the case's fault, but the manual promises the blocks that had come. CI's case waits for them, and its variant `at_once` is open.
- **Followers that stay leaves.** A follower relays only after a node has dialled it that it has not dialled itself in 300 s. Among 18 that start together, one can dial all the others first. So `test_trees` cannot ask that all 18 relay.
- **O36.** The extra bytes are the kernel's: 290 to 430 spurious retransmissions of up to 60 kB, in a queue of seconds. The last release costs 1.16 to 1.19 times the blocks' bytes, and this one 1.21 to 1.27. The code that paces and closes answers is the same in both, and we do not know why timeouts are more frequent now. Sending fewer remote answers at once would shorten the queue.
