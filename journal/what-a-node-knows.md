# What a node knows of headers

Ten places decided whether a node had missed a header. They took a timeout, three lists, eight links or a sample for a quorum.
Now one check decides: the lists of a quorum, all begun after the node's last gap.

| the node | its quorum |
|---|---|
| a validator of a small set | two thirds of the stake, at first hand |
| one behind NAT there, a joiner or a leaver | that, or half of its links, if each says that its own list rests on a quorum |
| a validator of a large set | the peers that it has read, and those that they reach |
| a follower | every live upstream, or one after 5 s |

A peer that is still reading lists says so at the end of its own. That counts for its own stake, so a restart of all nodes cannot deadlock.

## Doubts

That check decides readiness. As the rule for answers it failed in a dozen ways, since it knew nothing of slots: a list counted though its sender was in another set, had lost its disk, or was cut off.

Now each gap puts a range of slots in doubt, and each list ends with the slots that its sender doubts. A slot is settled by a quorum of its own set,
or by over a third of the stake that has no doubt of it. Behind NAT a node reads the others through relays, so no share of its links stands in for either.

| choice | why |
|---|---|
| an emptied disk's stake counts for giving a held header, and for the current slot's list | otherwise a wipe beside one offline validator of four would withhold every certificate, or halt the chain |
| it also counts while no earlier block and no intact disk is known | in a new network all disks are empty |
| a set's end is doubted twice | the first reading gets its headers before it is switched off; the second comes when nobody can sign for it |

A header that a node has seen and cannot judge is a dispute. A quorum's lists rule it out only if they are newer than the question.

## Large sets

| option | why not |
|---|---|
| the secret sample | 55% of the stake carry two samples in three, and the other 45% can certify a block |
| two thirds at first hand | 667 handshakes among 1,000 at each gap, and impossible behind NAT |
| signed answers through relays | 667 signatures for each question |

None of these was built. Instead each validator [tells its links whom it is linked to](../crates/custody/src/view/reach.rs). The core of a lane links to the whole lane,
and every node has contacts in every lane. So it can add up the real stake within two links, which tells 70% from 63%.

That is hearsay, and weaker than a small set's rule in three ways:

- A peer speaks for its links. It may not yet have a block that they have just got, or have noticed that they are gone.
- Liars that are half of a node's links into a lane can add that lane, and more than half can remove it.
- The slot of a pin still rests on the sample.

## What failed

- A ring of eight neighbours, the unit tests' model of a large set, cannot show a quorum. The model now has lanes.
- Four tests read `/header` at a node that had heard nobody, was cut off or was outvoted. An exception for the current slot would have kept them, but a cut-off node's current slot may be old.

[Some answers remain wrong](answers-that-remain-wrong.md).
