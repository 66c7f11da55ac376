# N-age1: a lagging peer backed the replay of a validator behind NAT

**Who found it.** A tester, in the mend of N-use4.

**How it showed.** Both replayed, and the one behind NAT deleted a confirmed supply while the chain stood still.

**The cause.** The peer said that it was backed, which was true of its frontier, and then gave its own slot.

**The fix.** It says so only while its slot is within a leeway of its frontier, and gives the frontier where it gave its newest block.

**Tests.** `a_validator_that_lags_does_not_give_its_own_slot_as_backed`, in `swarm/tests/debts.rs`.

**What it cost.** Nothing.
