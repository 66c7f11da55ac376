# A key's past, and the health of its guards

Tests of signing and of etcd found about twenty bugs at the guards. They had four causes.

## Each reader chose its own guard file

The start, the release, streams and `guard init` each read one file or both, as their authors had thought of it. `GuardFiles` now owns them all.

| option | why not |
|---|---|
| copy the second file into the first at a start | the first may be unread then. Its last slot is also how a node sees that its directory is old |
| copy all of the first into the second | a damaged guard's floor takes whole heights, and the second file has no exception for rounds. Only listed slots are copied |
| write the second file under etcd too | a key would depend on one more disk. It is read once instead |

## The client trusted any member

A member that is restored alone has the key's id. The cluster's id tells it apart, and must be kept somewhere.

| place | |
|---|---|
| the id file | release 0.2.0 could not read it, and existing keys would need a new `init` and a new copy on each host |
| **the record** | a copy names a cluster that it is not in. An older record gets the entry from its first node, by half of the members |

Tokens are kept for each member. With one token, a login at the stray member would have been refused by the others.

## One floor stood for two things

A floor refuses the slots whose claims are gone, and all free slots below them. Only the first is needed. Spans of refused slots would be exact, but a twin of release 0.2.0 reads only the floor and single entries.
So the floor rises as little and as late as it can, and false slots are single entries. A false jump stops a key only if 1,024 of its blocks expire beyond the jump.

## Health came from polls

A poll reads and renews, which a full etcd allows. Reporting a failed claim as a lost lease was the smallest change, but a node with no lease grants no other key, so one full etcd would have stopped unguarded keys too. The fault goes to readiness alone.

For a lease that etcd lengthens, a warning was the other option. The time that is left shows a dead holder as well as the lease's end does, so a spare replaces it then.
