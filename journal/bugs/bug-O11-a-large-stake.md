# O11: a large stake

**Found by** the test of field use.

**How it showed.** `swell roster` refused a stake of 2^63 that `swell join` had written.

**Cause.** A `toml::Table` has only signed integers.

**Fix.** The entry is read without one.

**Test.** `mistakes::a_roster_takes_the_largest_stake_that_join_writes`.

**Cost.** None.
