# M80: an honest block lost its reserve to an equivocator's blocks

**Found by** CI, when new messages had changed the draws of `faults/the-second-block-after-an-equivocation`.

**How it showed.** One validator on 12.5 Mbps had half of an honest block after 1.4 s, and the rest after 4.3 s. On 16 seeds, that build and the last release each broke the scenario once.

**Cause.** A block that is past its deadline and has under half of the downlink stops reserving it, unless overdue old blocks are what slows it. Contested blocks fill any gap too, and then took the link.

**Fix.** They count like overdue blocks. The late block keeps its place only while its rate will end it in time, so it cannot starve them.

**Test.** That scenario, with its seed and limits. The block now takes 2.798 s, of 2.8. Seeds 1 to 7 pass before and after, so the gain is shown on one seed only.

**Cost.** None was seen in seven scenarios with an equivocator. `attacks/timed-equivocation` was not run.
