# A proposer's word

*Abandoned* is the only denial that is final. A quorum cannot justify it, since a proposer that is cut off may still bring its block.

At first a node inferred that there was none: it polled the proposer's slot, and then read its list. That failed in four ways.

- A list that had the header counted as one that lacked it, if the reader's node could not accept the header (W149).
- A process spoke for what an earlier disk had signed (W151).
- After a slice, silence passed for the proposer's word (W135).
- A follower took one upstream's word for all of it.

Now the proposer signs a range of slots that it has passed without a block. Relays and upstreams keep it and pass it on, and cannot forge it.

| choice | why |
|---|---|
| a process [speaks only for its own time](../crates/custody/src/catch_up/attendance.rs) | a restart looks like a restored backup |
| it also speaks for the slots that earlier processes reserved and left without a root | a stream that a restart breaks must be called abandoned |
| a quorum's lists are still read | a proposer that lies may have a certified block |
| a reader that has had a slice waits 12 s for a silent proposer | most restarts and cuts then end with the true verdict, and not with *missing* |

The second row is wrong if a power cut takes the root's record just after the signature, or if the disk is a snapshot from mid-stream. The block must then also be at nobody that a quorum hears.

## The word is a signature

Custody at first signed the word by itself. A host with no grant then spoke for another's slots (W177, W179), and nothing kept the key from signing them later (W170, W189).

Now the signer notes the slots that this process has had the right to sign. The model check shows that no two hosts ever have that for one slot. It passes only those, and syncs them first.

- **We first stored one floor.** Slots that are passed in a false future raise it above the present, and cutting it back reopens them. So the disk has eight spans, as the guard does.
- **They are in the file of grants, and not in the guard,** so that a release carries them to the next disk.
- **The right is noted when a slot is current, and not when the word is asked for.** By then its set may have ended, and its grants with it.

A word covers up to 64 slots that peers have passed too, or else the one that was asked for. If a chain tells a false slot while a client reads an empty one, it cannot use those slots afterwards.
