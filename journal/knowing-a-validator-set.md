# Knowing a validator set

## The problem

A node trusted its set for a slot until peers contradicted it, and peers compared only their current and later sets. So a node that had heard nobody, or had missed a set that was over, judged certificates and headers by the set before it.

## The design

- Peers tell each other where their retained past sets begin, once on each link. `UnknownSets` keeps what each has named and this node lacks, and concludes only what cannot be liars' word alone.
- `Membership::known_set` gives a set for verification if its last slot covers the slot, or if peers have named this node's sets for that slot.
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
| refuse to verify at once after a start | built; a caller that verifies just after a restart failed, so the call waits 2 s |

## What is left

Past sets are compared by their first slots, and not by fingerprint. A set that only a third of the stake names, or nobody, looks like no set.
