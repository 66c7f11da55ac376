# N-last3: for ten minutes after a start, a follower or a joiner does not say *expired*

**Who found it.** A tester. `1192605` says it at once.

**How it showed.** With told slots, a get that named an expired slot had `catching_up` for 603 s. At a follower that is any root that no upstream remembers
deleting. At a validator it is any slot before its first set.

**The cause.** `Retention::has_had_time` knows nothing from before the start, so all rests on `Swarm::is_sought`. That needs an upstream's Expired,
or the word of the slot's own set.

**It is open.** No mend has been tried. One must not call a block expired that is still within its ten minutes elsewhere.

**Test.** `known_issue_n_last3_…`, in `swarm/tests/debts.rs`. The follower's half has none.
