# M31: a leaver is told to ask again for ever

**Who found it.** The final audit, and then the test of the whole system's record.

**How it showed.** At a validator that had left over a retention ago, a get of a new block said `catching_up` for ever.

**The cause.** Validators admit only keys of retained sets. The answer promised that waiting would help.

**The fix.** The get says `left_set`, and what to do. Such a node still gets no block: to admit it would admit every key that was ever in a set.

**Tests.** `a_validator_whose_last_set_has_expired_…`.

**What it cost.** Nothing.
