# Comparing rosters

**Decision.** Each link carries the fingerprints of both ends' epochs. A node is not ready once validators with over a third of the stake
go by another set, and outweigh those that agree. While most of its lane-mates differ, it dials others until it knows.

## The problem

A node that was left on an old roster stayed ready while it missed blocks. It took the new proposers' headers for early ones, so `doctor` blamed its clock.
Only peers can tell it, and a third of them may lie. Readiness pages a person and may take a node out of service, so liars must not be able to take it away.

## Options

We reasoned about the first four, and built the last.

| a node is wrong if | why not, or why |
|---|---|
| most of its links differ | Anybody can dial in. In `tidewater-attack`, 333 of a node's 455 links were attackers'. |
| most of its lane-mates differ | Nobody chooses a lane. But a lane of four is all liars too often, and keys without stake are free. |
| most of a random sample by stake differs | It is a chance that is taken again at each epoch, by each of 1,000 nodes, and the dead thin the sample. |
| links with over a third of the stake differ | It is safe. But among 1,000, a node's links hold about a tenth of the stake, so it would never fire. |
| **the same, and it asks more while its lane-mates differ** | The weak evidence only starts the asking, and the safe rule decides. It dials 16 a second, so a third of 1,000 takes about 20 s. |

Two honest nodes reach an epoch at different moments. So each sends its coming epochs too, and they are compared at the later of their current
ones. That also lets `doctor` warn *before* an epoch that a node lacks begins. Addresses are left out, since a relay or split DNS may make them differ.
The message is optional, so older releases skip it. It has 24 bytes of content, once for each link and each change. The p99 of `scaled-storm` moved by −9 ± 13 ms (simulated, 12 seeds of 2 blocks).

## What we found on the way

The older test for "my slot is behind" had the first option's flaw. It sampled eight links, and its comment said that a third of liars win 0.3% of samples. That holds only if
liars are a third of the *links*. A test in which 333 of 1,000 dial in made the node unready. Now only the slots of contacts count, whom the node chose itself.
That test is still a sample, and so still has its 0.3%.

A computed schedule and the genesis time are not compared.
