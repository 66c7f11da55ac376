# N-last3: for ten minutes after a start, a follower or a joiner does not say *expired*

**Who found it.** A tester. `1192605` says it at once.

**How it showed.** With told slots, a get that named an expired slot had `catching_up` for 603 s. At a follower that is any root that no upstream remembers
deleting. At a validator it is any slot before its first set.

**The cause.** `Retention::has_had_time` knows nothing from before the start, so all rests on `Swarm::is_sought`. That needs an upstream's Expired,
or the word of the slot's own set.

**The fix.** Validators tell each other, and their followers, which slots have had their ten minutes. A young node takes that from over a third of the stake.
For a younger slot a follower asks its upstreams, and gives them the slot (`swarm/inquiries.rs`).

**Tests.** `a_joiner_that_has_just_started_learns_…`, in `swarm/tests/debts.rs`, and `a_root_that_it_has_deleted_is_expired_only_…`, in `follower/tests.rs`.

**What it cost.** A joiner still says "ask again" of a slot before its sets while that is really under ten minutes old, or all validators have just started. Those who left may owe the block.
