# N-seat9: a set too many that gave a hidden validator an address still left the node ready

**Found by** a tester, in the mend of [N-oath4](bug-N-oath4-a-set-too-many-behind-nat.md).

**How it showed.** As there, but the set gave the rich validator an address that it had yet to open. The node stayed ready, certified and said *missing*.

**Cause.** It sent challenges only while a validator with no address was unheard, and went by its own wrong set for that.

**Fix.** One whose address does not answer counts too.

**Test.** `so_is_one_whose_set_gives_them_an_address_that_leads_nowhere`, in `swarm/tests/challenges.rs`.

**Cost.** While a validator is down, each link that differs is sent one short message in 5 s.
