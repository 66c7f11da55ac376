# A shared guard, and a second guard file

## The problem

A node inferred from its peers that no other process had its key. That cannot be sound. Two majorities of voters may share only a liar or a wiped disk, a clone has all that its original has,
and a virtual machine whose clocks stood still cannot know that its lease is over. Hosts cloned from one machine both signed on real processes, and so did a paused one.
A node whose directory was emptied also signed a slot again whenever no peer had seen the first block.

## The decision

Give each slot to one *block* in one record that all processes share. A slot given to a process would be given to its clones too.
The value is a hash of the bytes and not the root, so the transaction runs while the block is encoded.
The record is etcd, since a server of our own would have to solve lost and restored replicas again. It is no default, because it needs three more machines.
`local` is no default either: it gains liveness without a quorum, and gives up all protection against a second process.

A stream at first claimed its slot only before its header. A spare then signed another block for a slot whose slices readers had seen. So a stream also claims its slot as it opens, with a random mark.
The mark only keeps other processes out. Clones share it, and the header still needs the one transaction that replaces it by the hash.

### The client

| option | for | against |
|---|---|---|
| the crate `etcd-client` | complete | `cargo install` would need `protoc` |
| etcd's JSON gateway | no new crate | by etcd's documentation, the gateway cannot take a user from a client's certificate |
| **`tonic`, with 15 messages declared through `prost`** | no build tool, and all of etcd's ways to authenticate | 13 more crates, behind the feature `etcd` |

Only the last was built, since the other two each miss a requirement.

A member that hangs gives no error. So a call also goes to the next member after 150 ms, and round the cluster again, since a follower drops a proposal when its leader has died.
Every transaction may therefore arrive twice, or late. Each is conditional, reads what it is about, and is judged by that reading alone.

### Noticing a restored etcd

The first idea was that every slot that the key has signed above the floor must be in etcd. That stops a healthy key: an operator runs `init`, and the unguarded node goes on signing until its restart.
So a missing slot counts only if etcd has an earlier one, or the data directory notes that it signed an earlier one through this id.
That leaves one blind spot, a node with a new disk beside a backup that has no slot at all. The manual's rule, to run `init` after every restore, covers it.

### The second file

It reuses the first guard's format and steps, so that a slow disk can reserve a turn early in both. A file that recorded the block's hash would be simpler, but could not be synced before the block exists.
Two processes on one host often share a key's folder, and would overwrite each other's slots. So each locks the file, and merges what it finds.
Its name has a hash of the genesis time, so that a network that is launched again with the same keys is not refused its first slots.

The file hides faults in the rule that asks peers, from any test that empties only the data directory. The rig's `wipe_host` and the conformance suite therefore delete it too.

## Figures

All are of real processes on four cores of one busy machine, with the `dev` build and three members of etcd 3.4.23.

### What a block pays

`tests/run tests/regressions/signing/test_guard_cost.py -n 0 -s` times the publish call at three validators of one network. Medians in ms, with all files on one ext4 disk:

| block | one file | two files, the default | etcd |
|---|--:|--:|--:|
| 1 kB | 3.05 | 3.61 | 5.75 |
| 1 MB | 6.46 | 6.69 | 7.81 |
| 16 MB | 23.0 | 24.2 | 26.6 |

So the second file is not free, though both sync at once. In a run beside much other disk work it cost 2.7 ms.

The block was first hashed on one thread, beside the encoding. An uploaded block is mostly encoded by its last byte, so that hash was on the path: etcd added 3.4 ms to 16 MB on tmpfs, and 4.9 and 7.7 ms on the busy disk.
Hashing its parts on all coding threads, before the encoding, made that 1.6 ms on tmpfs and 2.4 ms on the disk. The machine's load differed between those runs.

### Takeovers

Seconds from `kill -9` until the successor has a block certified, for a spare and for a new host and disk. Each is one run of `test_shared_guard.py` or of a trial like it; the last row of the second column is until it signed.

| validators, and those down | lease of 3 s | lease of 2 s | and no wait for a quorum |
|---|--:|--:|--:|
| 4, 0 | 3.5; 3.5 | 2.8; 2.6 | 4.0; 2.6 |
| 10, 3 | 5.0; 4.2 | 4.1; 4.2 | 3.4; 3.8 |
| 20, 6 | | 5.8; 9.3 | 3.5; 4.3 |

The first guess was that the lease took the time. etcd ends one up to 0.5 s late, and a spare looks every 0.25 s, so a lease of 2 s is replaced within 3 s. That helped only the small set.
The rest was dialling. A process with no links made about four a second, and waited for a majority before it signed or renewed its lease, so a spare could even lose the lease again.
The peers' evidence only backs etcd up. So one answer now lets a guarded process sign, and any peer keeps its lease for the first 15 s, or until it has heard a quorum.

Readiness still needs a quorum's lists, and took 6 to 7 s among 20. Larger sets were not run.
