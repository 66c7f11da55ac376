# N-seat5: a leaver on another port never dialled again a validator that had been down

**Who found it.** A tester.

**How it showed.** All four keys were replaced in place, and the new validators restarted in turn. The leavers had no links from then on, and a certified block that they held was *missing*.

**The cause.** An outsider draws its links only among members whose last dial did not fail. Only a link clears that, and nobody could dial these leavers.

**The fix.** That of [N-seat4](bug-N-seat4-a-moved-leaver-served-only-four.md): a leaver that links as one with no address does also tries again.

**Test.** `a_leaver_dials_again_those_that_were_down_and_all_of_them_if_its_address_is_taken`, in `swarm/tests/pace.rs`.

**What it cost.** Nothing more.
