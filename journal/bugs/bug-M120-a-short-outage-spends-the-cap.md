# M120: a short outage spends the proposer's cap

**Found by** runs of sixteen proposers on separate machines, and then by the simulator.

**How it showed.** A proposer lost its packets for 100 ms. Its block reached nobody until 6.4 s.

**Cause.** Under load, all of a short block's seeds left before any acknowledgement. Nothing bounded the sum of the budget's terms.

**Fix.** [A window](../a-window-for-seeds.md) keeps the seeds on their way under the allowance's slack, and a lost margin is renewed.

**Test.** `faults/a-proposers-short-outage`, `faults/an-outage-while-seeds-are-on-their-way`, and `no_outage_spends_what_is_needed_to_finish_…`.

**Cost.** The p99 of 1 MB blocks on full links is about 0.02 s higher.
