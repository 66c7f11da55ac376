# N-fill6: a joiner with a new key waited for what one peer was supplied with

**Who found it.** A tester, in the attack on the fix of [N-tool12](bug-N-tool12-a-key-stayed-new.md), which brought it.

**How it showed.** One validator with 10 Mbps had been supplied with 40 blocks of 2 MB. A joiner was ready after 88 s, where it had taken 2.

**The cause.** A key that seems new may not be, so such a node takes strays from slot 0 on, also from before any set had its key.

**The fix.** It waits only 2 s for those from before any set had its key, and takes the rest in the background. To leave them out would bring N-tool12 back
for a joiner that was supplied before its set began.

**Tests.** `a_joiner_with_a_new_key_takes_those_from_before_its_set_in_the_background` and the next, in `swarm/tests/inventory.rs`. The tester's joiner is ready after 4.3 s.

**What it cost.** A joiner still downloads them, once.
