# N-store6: with slots under 30 ms, a second supply had less than its ten minutes

**How it showed.** By reading, and then in a scripted test with slots of 10 ms and the default retention. A block was supplied again after five minutes. The call succeeded, and the block went five minutes later.

**Cause.** `supply` saves nothing if the block has a whole retention left, and measured that in slots alone. The longest retention is 20,000 slots, which is less than ten minutes if they are that short.

**Fix.** For a lease, a height counts for a 20,000th of the promised time at least. Nothing changes with slots of 30 ms or more, or with a retention that is given.

**Test.** `a_second_supply_has_ten_minutes_…`.

**Cost.** By the clock, with such slots, each supply of a block saves it again.
