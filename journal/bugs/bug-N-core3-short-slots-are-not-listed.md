# N-core3: with slots under 30 ms, custody is not listed for its ten minutes

**Who found it.** A tester.

**How it showed.** With the default retention and slots of 2 ms by the clock, `/custody` was empty for a block that the node had signed for 48 s before, and
still served.

**The cause.** The retention is 20,000 slots at most. The lease had the ten minutes, but the listing went by the slot alone.

**The fix.** The listing, and the answer *expired*, count the slots that the ten minutes take.

**Tests.** In `swarm/tests/debts.rs`: `with_slots_of_a_few_milliseconds_custody_is_listed_for_ten_minutes`.

**What it cost.** Nothing.
