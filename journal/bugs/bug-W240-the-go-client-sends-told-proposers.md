# W240: the Go client says `told_proposers: false` unasked

**Found by** the test of the feed and the clients.

**How it showed.** A set that left the field out was taken, with turns by stake, and could not be corrected. Plain HTTP got 400.

**Cause.** The field was a `bool`, and was always sent.

**Fix.** It is an `any`, as `ProposersPerSlot` is, and is left out if it is nil. A `*bool` would have broken every program that writes `ToldProposers: true`.

**Test.** `tests/run --bug W240`.

**Cost.** A program that reads the field must compare it with `true`.
