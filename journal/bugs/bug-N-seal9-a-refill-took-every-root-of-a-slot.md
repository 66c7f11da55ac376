# N-seal9: a refill took every root of a slot

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** A proposer listed 60 roots that it had signed for one slot. An emptied node saved them all, where every other disk had two.

**The cause.** The further roots were refused, and then taken as strays.

**The fix.** A slot's third root is taken only if over a third list it, since it may then be the certified one. A liar can still call its junk supplied, within the room for strays.

**Test.** `a_proposers_further_roots_are_not_taken_on_its_own_word`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing.
