# N-liars1: a liar that serves only some is noticed late

**How it showed.** Liars passed their seeds to some honest validators and to no others. Monitors confirmed those seeds, and the others had the block after 2.84 s among four, and 2.86 s among nine (simulated; `702784d` too).

**Cause.** With one or two lanes, only asking by name gets round such a liar. A stall was looked for every 0.6 s, so one that began just after a check lasted 1.2 s.

**Fix.** There the 0.6 s count from the last sixteenth of the block that came.

**Tests.** `few/one-of-4-copies-to-one-only` and `few/three-of-9-copy-to-some-only`. On 10 seeds of 2 blocks their worst blocks now take 2.37 and 2.56 s. With 12 to 36 validators the attack took 1.9 s at most, and nothing has changed.

**Cost.** A node of such a network may ask by name up to 0.6 s sooner than it did.

**What did no harm.** A liar that refuses its seeds and looks for the block by turns has its count of seeds at risk reset each time. Among four and nine that made no block take over 1.4 s.
