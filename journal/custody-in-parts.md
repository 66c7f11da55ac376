# Custody in parts that own their state

`Keeper` had 251 methods in 33 files, and each could change any of its 20 fields. The files were short, but nothing said what a rule depended on: a save could begin a round of lists, and a header could change a drain. Two groups of files imported each other in circles.

## What made the split possible

Nearly every rule ends in one step: review a root, which touches the ledger, the saves and the jobs together. Those are therefore one part, `Holdings`, and the others are stacked on it. A part is lent only the earlier parts that a method names. Every call in the other direction became one of three things:

| was | is | example |
|---|---|---|
| a call into a later part | a returned value, which the `Custodian` passes on | a refused supply; the keepers of a new set; the end of a round |
| a call from deep inside | a list that is collected after the step | the roots that a drain must hand over |
| a read of a later part's flag | an argument, or a field of `Env` | whether a round is listing; whether the node drains |

The list needs care, since a debt that is added late could let a drain end early. It is collected before the drain's tick and at the end of every step, and nothing reads a debt in between.

## What we did not build

| option | why not |
|---|---|
| a queue of signals, as in the live path | it changes the order of messages and of random draws, so identical simulations could not have shown that nothing else changed |
| a ledger, saves and jobs as three parts | every caller of `review` would borrow all three |
| one borrowed view of the whole state for each part | that is the old type under seven names |

## Evidence

A validator and a follower differ in whom they believe. Nine such rules are now one trait, `Authority`, with two implementations. What only a validator does is in parts that a follower lacks: the choice of a round's peers, and the search for lost pins.
The old type's 39 tests for a follower became 17. Those that are left are mostly of duties, such as that a follower confirms nothing.

Flags became enums for a process's start, the wait for lost pins, and a round's doubt. One flag for an unread disk proved to be a copy of another.

## The result

| | before | after |
|---|--:|--:|
| methods of the largest type | 251 | 64 |
| circles of imports | 2 | 0 |
| lines of the crate, without its tests of networks | 16,100 | 17,700 |

The crate grew by a tenth. That is imports, longer signatures, and the routing that used to be hidden in calls.

**Behaviour is the same.** 97 simulations wrote the same 175,000 lines of history, byte for byte, before and after: 16 scenarios of custody, disks and followers, and 81 random ones, 60 of them with supplies, drains and replaced disks. The simulator has no process on standby, so only the crate's own tests cover that part.

**We broke 20 moved rules, one at a time,** and ran the tests of the rule's own subject. They noticed 14. Three of the others now have a test, as has one that only a model check had noticed. Three remain:

| break | its effect |
|---|---|
| a keeper's returned pin does not count as news | a round may wait less for slow keepers |
| every process takes itself for its key's first | an equivocator's third root, if it is listed only after the first round, is not fetched |
| a standby's next page waits for the tick | its list is read more slowly |
