# A drain's debts

A drain used to work out what it owed at every tick, from the ledger and its own slot, and to forget a root once that was confirmed. Nine bugs came from that, and from peers that signed more than they kept.

## The rules

| rule | owner |
|---|---|
| A debt keeps its term and its confirmers. Only a pin that gets a later slot lengthens it | `Drain` |
| Confirmers count while they are linked and answer, in a set of which the node is sure | `Handover::suffice` |
| A peer signs for what it has just read, and for the term that it keeps | `keeper/takeover.rs` |
| A node takes on a term only if validators admit it throughout | `is_admitted_for` |
| A keeper acknowledges a record after its sync, and never drops it for room | `keeper/recording.rs` |

## Options that were left

| option | why not |
|---|---|
| A new nonce for each `swell drain` | A client that polls by repeating the POST would never see the end. The status would still go stale |
| Count only peers with the same settings | Peers that keep a block longer are safe, and a drain should end whenever that is so |
| Let a key prolong a root only once | A drainer that restarts offers a longer time than before, since only running time counts |
| Fail a supply that most keepers lack | The guarantees say that it then rests on the node's disk, and chains supply before they have peers |
| Stay unready until most keepers have a record | With 30% offline, about one validator in 70 has lost half of its 32 keepers. One full disk among three would make all unready |
| Let a process with unshared custody win the election of twins | It would displace the one that is signing |

Reading blocks back defeated the simulator's planted bug that confirms a block without saving it. That plant now answers reads from memory.
