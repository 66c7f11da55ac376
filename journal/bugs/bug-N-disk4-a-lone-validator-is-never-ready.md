# N-disk4: a lone validator was never ready after damage

**Who found it.** A tester, in the attack on [L16](bug-L16-ready-before-custody-is-back.md)'s fix, which caused it.

**How it showed.** After one damaged byte, a chain's only validator waited for ever to fetch its custody.

**The cause.** A node with no link gives up on no gap, since it may only be cut off.

**The fix.** One that is alone in its set has nobody to wait for, and gives up after the usual 4 s.

**Test.** `a_lone_validator_does_not_wait_for_what_its_disk_has_lost`.

**What it cost.** Nothing.
