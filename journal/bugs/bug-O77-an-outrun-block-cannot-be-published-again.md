# O77: a retained block of an outrun slot cannot be published again (open)

**Who found it.** The record of clients under faults.

**How it showed.** On a chain that outruns its slots, the same bytes got 409 `wrong_time` 100 slots later, though the block was retained.

**The cause.** By reading: `Swarm::may_publish` counts the retention in slots alone.

**The fix.** None yet. `GET /v1/blocks/ROOT/certificate` still works.

**Tests.** `test_a_retained_block_can_be_published_again`, which is expected to fail.
