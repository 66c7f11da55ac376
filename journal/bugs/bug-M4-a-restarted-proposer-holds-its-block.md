# M4: a restarted proposer withholds its block

**How it showed.** A proposer died 0.3 s into its block and was back 8 s later. All 39 clients asked for 13.7 s more, where 12 are promised (simulated).

**Cause.** It sends nothing of a recent block for 6.2 s from its own start, and the fetch from one holder then took 7 s.

**Fix.** The wait stays, and the fetch is shorter: wanted blocks have a backstop, and a holder that many ask sends first the chunks that nobody has had.
`faults/proposer-returns-as-the-only-holder` holds on seeds 1 to 30. With the backstop alone, 2 of 20 still broke the promise.
Among 1,000 validators with 16 MB, one run that had broken the promise now keeps it.

**Why the wait stays.** Bounding it by the slot's time would break promise 4: a block may be published a slot late, or again at any time, so its slot does not say when its cap began.
A sound bound needs that time on disk before the first piece leaves, and a clock that counts the time for which the process was down and cannot leap. That was not built.
