# O77: a retained block of an outrun slot cannot be published again

**Who found it.** The record of clients under faults.

**How it showed.** On a chain that outruns its slots, the same bytes got 409 `wrong_time` 100 slots later, though the block was retained.

**The cause.** `Swarm::may_publish` and the live path counted the retention in slots alone.

**The fix.** An own block also counts as retained while the node has all of it and its slot's set, and its time is not over.

**Tests.** `tests/run --bug O77`.
