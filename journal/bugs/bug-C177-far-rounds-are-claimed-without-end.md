# C177: with rounds, every node claims far rounds without end

**Found by** the test of the claims.

**How it showed.** A node wrote 340 kB for each height, blocks waited up to 2.4 s, and a takeover lost 17 rounds. Merged marks also cost turns many heights after a crash. No release had this.

**Cause.** Hundreds of unnamed rounds can be signed, and each was claimed by itself. Those claims evicted the one that was needed.

**Fix.** Only the slots that one claim covers are claimed ahead.

**Test.** `tests/regressions/signing/test_claims_with_rounds.py`.

**Cost.** A block for a round beyond the next, which the chain has not told, waits for its votes.
