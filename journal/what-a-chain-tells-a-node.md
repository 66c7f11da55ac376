# What a chain tells a node

Four open bugs had one cause. The chain or the operator knew a fact, and the node either could not be told it or had forgotten it. Each had a test that was expected to fail.

## The set in force

A node that has missed a set goes on with the old one, and [no packet can show it that](knowing-a-validator-set.md#an-old-set-in-two-runs). A last slot cures this, but a chain whose stakes change at any height knows none in advance. It does know the set of the slot that it begins.

| option | outcome |
|---|---|
| **`advance_slot` may name the first slot of the set in force** | chosen. It costs a comparison in each call, and nothing on the wire or the disk |
| refuse the call if the node lacks that set | not built. The node would stay in its old slot, ready, and the next plain call would move it on |
| give the old set a last slot | not built. A last slot is a part of the fingerprint, so peers would outvote the node even after it had the next set |
| name the set's fingerprint | not built. It would catch a wrong set with the right first slot, but a client would have to deal the lanes to compute it. Peers already outvote such a node |

`MissedSets` keeps only the names that the node could not meet, so it is usually empty. One function, `end_of_set`, gives the earlier of a set's last slot and the slot before a missed set. Signing, certificates, expiry and readiness all ask that.
The same rule covers a node that has a set of which the chain knows nothing. A later name replaces any that it contradicts, so a mistake needs no restart.

Of the three tests, two now name the set and pass. The third stays, for a chain that names nothing.

## A roster that is cut in its first epoch

[W104](bugs/bug-W104-a-roster-cut-in-its-first-epoch.md) rejected end marks there, because scripts shorten that epoch. But a node with an empty disk then took a cut file for a smaller set, and signed in others' turns. That is worse than a refusal which says what line to add.

Scripts edit that epoch in two ways. Some keep all that precedes the first validator and write a list of their own; others drop the last entries. So the opening comment goes inside the first entry. The first kind lose both comments and work as before, and only the second must keep the closing one: two scripts of this project.
A cut before the opening comment leaves no validator, and was always refused. A test cuts a roster of three at every byte.

A cut exactly between two epochs still looks like an older roster, and a typed roster has no marks.

## A set that has left memory

Memory holds 256 expired sets, and the disk 4,096. Verifying now reads the slot's set from the disk, off the network thread, and drops it afterwards. Holding them all had been rejected, since each has its lanes.

The rule for trusting a set is the same as in memory: it names its last slot, or peers have named it to this process. Without that, a wiped node would judge slot 10 by the set of slot 0, though it was never given that of slot 5.
So a node that has restarted since still says `no_validator_set` for such a set with no last slot. That is true of what it knows.

## Named proposers

A restarted node signed no receipt for an earlier round until it was told that round's proposer again ([C142](bugs/bug-C142-restarted-peers-sign-for-no-earlier-round.md)). Storing the names had been rejected because it "would put a sync into every round". That was a wrong guess: a forgotten name costs only time, so the file needs no sync.

| option | outcome |
|---|---|
| **write the last 512 names, unsynced, beside the slot that is already written** | chosen. At most 20 kB for each batch of calls, on the disk's thread |
| take the names from the headers on the disk | not built. A node that is killed while the block is in flight has saved no header |
| take the proposer's word, with the receipts that it has | not built. Any validator could then put a block on every disk for each past round |

Only the names of slots before the process's first are taken. The chain names the others again, so a restart still corrects a false name for the current round or a later one.
