# C127: a new host waits beside a validator whose spare has crashed

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** Neither key signed again, in a set of three, or among four with one down. The fixes of S18 and S30 caused this.

**Cause.** The validator could not rule out its spare without the new host's word, which does not count until that has its key.

**Fix.** Half of the voters are enough if all answer, which mends sets of three. Among four it is open: the old host and the spare may be signing with the absent validator. The wait ends when any of those three returns. [No rule can end it sooner](../handing-over-a-key.md#what-is-left).

That ended with [spares that wait](../one-record-for-a-key.md): a validator that has its own key now grants others.

**Test.** `tests/bugs/run C127`.

**Cost.** None.
