# The journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. Figures
and [words](../docs/glossary.md#earlier-words) are those of their day; the latest figures are in [docs/performance.md](../docs/performance.md). Designs that
lost can be run from [bench/experiments/](../bench/experiments).

**The design**

- [A core of parts](a-core-of-parts.md), and [what each tuning value is worth](ablations.md).
- [Topology](topology.md): lanes, and how subscriptions settle with no coordinator.
- [Two hops or three](two-hops-or-three.md), and how many lanes.
- [Chunks and proofs](chunks-and-proofs.md), and [chunk size and bursts](chunk-size-and-bursts.md).
- [The coding engine and the hash](coding-engine-and-hash.md).
- [Recipes](recipes.md): not sending what a validator already has, and why nobody asks for items.
- [Blobs](blobs.md): how items and recipes travel, within the proposer's cap.
- [The transport](transport.md), [what peers can make it do](transport-allowances.md), and [streams or datagrams](streams-or-datagrams.md).
- [Grants and congestion](grants-and-congestion.md), and [sharing a link with TCP](sharing-with-tcp.md).
- [Measuring links](measuring-links.md): [with trains](estimator-a.md), which won, or [with a closed loop](estimator-closed-loop.md).
- [The link controller](the-link-controller.md): a table of states, read from all traffic, and checked by trains where liars could have it to themselves.
- [Liars that withhold](withholding.md), and [keeping the proposer under its cap](the-upload-cap.md).
- [A first hop that corrects itself](the-first-hop.md), whatever the estimate or the entries do, and networks of four.
- [A third that colludes](colluders.md): random samples, priorities, and staying with the lanes.
- [Seeds that must be confirmed](confirmed-seeds.md): reports in place of complaints, and a vote that a lane cannot capture.
- [Fetching by root](fetching-by-root.md), whatever else has been signed.
- [Custody on disk](custody-on-disk.md), and [clocks that leap](clocks-that-leap.md).
- [Upgrading one node at a time](upgrades.md), and [getting ready to release](releasing.md).
- [Explaining a block](explaining-a-block.md) on a live node, and [comparing rosters](comparing-rosters.md) without trusting a third.
- [Clients that take too much](clients-that-take-too-much.md).
- [What a certificate proves](certificates.md), and why every node keeps the whole block.
- [Rounds, named proposers and old blocks](rounds-and-history.md), and [a chain on CometBFT](cometbft.md) beside its own gossip.
- [Followers](followers.md): full nodes that get what validators can spare, and need no failure detector.
- [What a real chain needed](chain-api.md), and [NAT, IPv6 and small MTUs](awkward-networks.md).

**Speed**

- [First light](first-light.md) and [the figures of the first release](figures-of-the-first-release.md), which later versions are measured against.
- [Winning back what the rewrite lost](winning-back.md): probes, proofs, reordering and a standing sample.
- [The last milliseconds](the-last-milliseconds.md) of the tightest scenario, and what fresh seeds found.
- [The time that copying takes](the-time-to-copy.md): what slowed ten thousand validators, and gigabit links too.
- [One scheduler](one-scheduler.md), scavenging in place of waiting for a pause, and reserving a downlink.
- [Catching up beside live blocks](catching-up.md), and [overlapping blocks](overlapping-blocks.md).
- [Where the CPU goes](cpu.md), and why a block does not [start before it is encoded](starting-early.md).
- [The full size, on 125 machines](full-size.md).
- [Beside commonware, BitTorrent, gossipsub and SEACAST](peers.md), and [the delay on their links](the-delay-line.md).

**How we know**

- [Emulated links](emulated-links.md), and [the simulator](simulator.md).
- [Comparing builds on paired seeds](comparing-builds.md), and [testing the connections between parts](testing-the-connections.md).
- [A black-box conformance suite](conformance.md), and [checking the checks](checking-the-checks.md).
- [An audit of the new core](audit-of-the-new-core.md), and [of items, rounds and followers](audit-of-items-rounds-and-followers.md), on real processes.
- [Aborts and stale answers](aborts.md), and why the fuzzer had missed them.
- [Attackers that collude](attackers.md), and what each attack did to the first version.
- [Relays and receivers under attack](relays-under-attack.md): levels, challengers, and grants that junk takes away.
- [Grants that must be earned](earned-grants.md): one debt for all junk, and challengers side by side.
- [Searching for attacks](searching-for-attacks.md).
- [A search that also draws chains and clients](wider-search.md).
- [Late blocks, traced](late-blocks-traced.md), and how many links a node has.
- [Faults on separate machines](faults-on-machines.md), and [the soak](soak.md).
