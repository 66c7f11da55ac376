# R4: a lying third takes a block past 2 s

**Open.** The guarantees allow 2.8 s when a third withhold, delay or corrupt. The aim is 2 s whatever they do.

**How it shows.** Among 24, of which eight withhold, the slowest pairs take 2.1 to 2.3 s (simulated, four seeds).

**Cause.** A liar looks like an honest entry or provider until its pieces fail to come, which takes about 0.5 s to see. The slowest links need 1.6 of the 2 s when nobody lies.

It is not shown to be impossible. [T6](bug-T6-liars-slow-the-proposer.md) and [T1](bug-T1-the-allowance-is-spent-too-soon.md) have what was tried, and the cases that pass even 2.8 s.

**Test.** `scenarios/known-issues/R4-a-third-withholds.toml`, which is expected to fail.
