# Knowing a validator set

## The problem

A node trusted its set for a slot until peers contradicted it, and peers compared only their current and later sets. So a node that had heard nobody, or had missed a set that was over, judged certificates and headers by the set before it.

## The design

- Peers tell each other where their retained past sets begin, once on each link. `UnknownSets` keeps what each has named and this node lacks, and concludes only what cannot be liars' word alone.
- `Membership::known_set` gives a set for verification if its last slot covers the slot, or if peers have named this node's sets for that slot.
- `SetNotes` adds what a list of first slots cannot say: which outrun sets have leavers ([W143](bugs/bug-W143-a-wiped-node-calls-a-leavers-supply-missing.md)), which have no room, and which were withdrawn.
- Making a certificate needs only that nothing is known against the set, since a receipt counts only if its signer names the same one.

## What was rejected, and what failed

| idea | why not |
|---|---|
| remember the sets that peers named while they were current | a restart or a new disk forgets them |
| read them from the pages of lists | a node whose list agrees with its peers' gets no pages |
| take every gap after a `last_slot` for a missing set | a chain may leave slots without validators |
| list all past sets in every setup | up to 2,048 of them, on every link, at every change |
| name the sets that a fast chain holds for ten minutes | built; emptied nodes waited for sets that no chain need give ([C69](bugs/bug-C69-waiting-for-expired-sets.md)) |
| replace a peer's word only on a new link | built; a relayed word stayed for ever ([C68](bugs/bug-C68-a-withdrawn-set-halts-a-node-behind-nat.md)) |
| drop a set that the roster and a quorum lack | those peers may be given it late, and a confirmed set must survive an old roster |
| hold every outrun set | at one set in each 50 ms, ten minutes have 12,000, each with its lanes |
| refuse to verify at once after a start | built; a caller that verifies just after a restart failed, so the call waits 2 s |

## What is left

Past sets are compared by their first slots, and not by fingerprint. A set that only a third of the stake names, or nobody, looks like no set.

Each case that remains has a twin: a run in which the node gets the same bytes, and must do the opposite. These were argued from the tests, and no code was tried.

| case | its twin |
|---|---|
| `w1_a_node_that_nobody_…`: six of nine lack the next set, and certify by the old one | there is no next set, and three are offline. The certificate is promised |
| `w24_…`: four of ten lack it, and hear nothing from the rest | there is none, and the rest are offline. Readiness outlasts that |
| `n_hub7_…`: a sole validator says *expired* | no set has followed, so no other answer is true |
| `cut_roster_…`: the first epoch ends after a whole entry | an operator has deleted the last entries by hand, and with them any end mark. Several scripts in `tests/bugs` make their rosters so |
| `n_keep13_…`: an old roster replaces the disk's epoch at an upgrade | `a_set_that_an_earlier_release_let_the_roster_overrule_does_not_come_back`, where the roster is the newer |
| `n_tool5_…`: the first node to restart takes a corrected roster's lanes | `a_node_with_its_disk_goes_by_the_lanes_…`, where it is the last. Peers could tell the two apart, but a running node cannot replace a set |

### An old set, in two runs

A set comes only from the node's own chain or roster, and carries no signature. So a node that was not given one can learn of it only from peers' claims. In each pair below, node 0 gets the same calls, disk and packets at the same times.

| | with a later set | with none | what both would lose |
|---|---|---|---|
| a certificate | Nine have equal stakes. The chain gives a new set to nodes 6 to 8 only, who are cut off. Nodes 1 to 5 sign node 0's block, and name the old set. The chain refuses the certificate | Nodes 6 to 8 are offline, and the same five sign | `wait=dispersed` must return while over half are up |
| *expired* | Node 0 is its set's only validator, and is cut off. The others go on under a set without it, and publish bytes that it has deleted | It is the only validator, and there are no others | a chain of one could never say *expired* |
| readiness | Four of ten lack the set, and are cut off from the six that have it | The six are offline | a node that has caught up stays ready in a partition |

Had nodes 6 to 8 been heard, they would hold a third, which liars may too. To believe them would let liars stop every certificate.

The third pair was run on ten real nodes, without the later set, for 40 s. Node 0 stayed ready. It said "ask again" of a known root's header and of an unknown one's, and made no certificate. So there only readiness is wrong.

All three end if every set must name its last slot. That would refuse every chain that names none today. They also end for a chain that [names the set in force](what-a-chain-tells-a-node.md).
