# The journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. Figures and [words](#earlier-words) are those of their day;
[the manual](../README.md#documentation) describes the present. Designs that lost are in [bench/experiments/](../bench/experiments), and [bug reports](bugs/README.md) have their own index.

## Start here

- [Topology](topology.md): lanes, and how subscriptions settle with no coordinator.
- [What a certificate proves](certificates.md), and why every node keeps the whole block.
- [One ledger, and repair that never ends](ledger-and-repair.md).
- [What a minority knows](what-a-minority-knows.md): the slot of a pin, and a later validator set.
- [A ledger of many blocks](a-ledger-of-many-blocks.md).
- [A shared guard on etcd, and a second guard file](shared-guard.md): the client, a restored etcd, and what both cost.
- [One signing rule](one-signing-rule.md), which survives backups and spares, and [votes for slots](votes-for-slots.md).
- [Address records](address-records.md): finding a node that has moved, without a way to aim the network. [Several paths, sentries and floods](paths-and-sentries.md). [What operators met](what-operators-met.md).
- [The live path behind a seam](live-path-behind-a-seam.md), [a core of parts](a-core-of-parts.md), and [custody in parts](custody-in-parts.md).

## Coding and the three hops

- [Two hops or three](two-hops-or-three.md), and how many lanes.
- [Uplinks that are earned](earned-uplinks.md), and sources that stop.
- [Stranded blocks, starved nodes and a follower's order](stranded-blocks-and-starved-nodes.md).
- [Chunks and proofs](chunks-and-proofs.md), and [chunk size and bursts](chunk-size-and-bursts.md).
- [The coding engine and the hash](coding-engine-and-hash.md), and [coding in bands](coding-in-bands.md).
- [Recipes](recipes.md): not sending what a validator already has. [Blobs](blobs.md): how they travel.
- [Streams of slices](streams-of-slices.md), which end as a plain block, [slices that stall](slices-that-stall.md), and [streams on full links](streams-on-full-links.md).
- [Seeds and headers that waited](seeds-that-waited.md), and late refusals in short slots.
- [Leavers, late sets and lone twins](leavers-late-sets-and-lone-twins.md).
- [Keeping the proposer under its cap](the-upload-cap.md), [that cap as a credit](the-cap-as-credit.md), and [a first hop that corrects itself](the-first-hop.md).
- [Which bytes pass the cap](who-passes-the-cap.md), and a restarted proposer's wait.
- [Liars that withhold](withholding.md), [a third that colludes](colluders.md), and [seeds that must be confirmed](confirmed-seeds.md).
- [What each tuning value is worth](ablations.md).

## Links

- [The transport](transport.md), [what peers can make it do](transport-allowances.md), and [streams or datagrams](streams-or-datagrams.md).
- [Path MTU](path-mtu.md), and [NAT and IPv6](awkward-networks.md).
- [Full links](full-links.md): quotas, one queue, one bucket and back-pressure.
- [Short blocks under load](short-blocks-under-load.md): near entries, substitutes, and where the last pairs lose their time.
- [Overload](overload.md): a healed partition, a burst, refusals and a colluding third.
- [Late blocks under load, traced](late-blocks-under-load.md): starvation, lone holders, returning nodes and earlier refusals.
- [Earliest deadline first](earliest-deadline-first.md): one order for all transfers, debts, and a downlink that is too slow. [Leeches and deadlines](leeches-and-deadlines.md).
- [Strict order in an overload](strict-order-in-an-overload.md), and [a fast chain among twelve](a-fast-chain-among-twelve.md).
- [What quotas do not replace](what-quotas-do-not-replace.md): nine mechanisms, each removed by itself.
- [Grants and congestion](grants-and-congestion.md), and [sharing a link with TCP](sharing-with-tcp.md).
- [Measuring links](measuring-links.md): [with trains](estimator-a.md), which won, or [with a closed loop](estimator-closed-loop.md). [The link controller](the-link-controller.md). [Capacity apart from pace](capacity-and-pace.md), with TCP, loss and the CPU.

## Custody and answers

- [One view, one search, one rule for answers](view-and-search.md).
- [A negative answer is about this node](answers-about-this-node.md): why denials were given up, and what catching up still needs.
- [Every answer is decided in the core](answers-in-the-core.md), with readiness and its reasons.
- [Two waits for readiness that stay](readiness-that-waits.md): a slow receiver's restart, and a lister that goes.
- [Model checking](model-checking.md) of custody and signing, and what it found.
- [Losses that remain](losses-that-remain.md), [answers that remain wrong](answers-that-remain-wrong.md), [catching up under load](catching-up-under-load.md), and [judging every answer](judging-every-answer.md).
- [Grants of a key](grants.md), [the key's own word](the-keys-own-word.md), and [backlogs under load](backlogs-under-load.md).
- [One line for old blocks](one-line-for-old-blocks.md), and [refusals at starved nodes](refusals-at-starved-nodes.md).
- [One record for a key](one-record-for-a-key.md): spares that wait, shared guards, clones and paused machines.
- [Handing over a key](handing-over-a-key.md), [surveys](surveys.md), and [the counts over the cap](the-counts-over-the-cap.md).
- [What a node knows](what-a-node-knows.md), [a proposer's word](a-proposers-word.md), and [one expiry, and accepted headers](one-expiry-and-accepted-headers.md).
- [A drain's debts](a-drains-debts.md), [a block's own term](owed-by-its-own-term.md), and [an archive's term](an-archives-term.md).
- [One claim for a slot](one-claim-for-a-slot.md), [the health of a key's guards](guards-and-their-health.md), and [what they cost](what-the-claims-and-terms-cost.md).
- [Voters that lose their marks](voters-that-lose-their-marks.md).
- ["Ask again" while refilling](ask-again-while-refilling.md), [a complete feed](a-complete-feed.md), and [followers come last](followers-come-last.md).
- [Knowing a validator set](knowing-a-validator-set.md), and [what a chain tells a node](what-a-chain-tells-a-node.md): the set in force, cut rosters, stored sets and named proposers.
- [Disk format 6](disk-format-6.md), [5](disk-format-5.md) and [4](disk-format-4.md), on [the log of segments](custody-on-disk.md). [Short blocks on disk](short-blocks-on-disk.md).
- Earlier designs that those replace in part: [fetching by root](fetching-by-root.md), [clocks that leap](clocks-that-leap.md), and [comparing rosters](comparing-rosters.md).

## Chains and operators

- [In the field](in-the-field.md): where entries are checked, TLS on a second address, and events that resume.
- [What a real chain needed](chain-api.md), [rounds and old blocks](rounds-and-history.md), and [a chain on CometBFT](cometbft.md).
- [Several proposers in a slot](several-proposers.md), and [aggregate certificates](aggregate-certificates.md).
- [Many blocks at once](many-blocks-at-once.md): one order, floods, and small blocks that travel whole. [What such a block costs](the-cost-of-a-small-block.md). [Uneven blocks](uneven-proposers.md).
- [The links of a large set](links-in-a-large-set.md): hubs, contacts on trial, and a flood of receipts.
- [Followers](followers.md): full nodes that get what validators can spare.
- [Relay trees](relay-trees.md): followers are pushed every block, and feed each other.
- [Ready without a place](bulletins.md), and compressed and small blocks for followers.
- [Followers at full size](followers-at-full-size.md): 10,000 simulated, 200 real, and beside gossipsub.
- [A follower with no chain](tips.md), and one that keeps more slots.
- [Dating relayed tips](dating-relayed-tips.md), and [what strangers can cause](what-strangers-can-cause.md).
- [One feed of blocks](the-feed.md): when a block enters it, and what a cursor is.
- [Explaining a block](explaining-a-block.md) on a live node, and [clients that take too much](clients-that-take-too-much.md).
- [A toy chain from the manual alone](a-toy-chain-from-the-manual.md), and what the manual left out.
- [The release of wire 5](the-release-of-wire-5.md): the upgrade, the new interface and the packages, used from outside.
- [Getting ready to release](releasing.md), and [upgrading one node at a time](upgrades.md), which wire version 3 gave up.

## Speed

- [Where the time goes at full size](where-the-time-goes-at-full-size.md).
- [First light](first-light.md) and [the figures of the first release](figures-of-the-first-release.md), which later versions are measured against.
- [Winning back what the rewrite lost](winning-back.md): probes, proofs, reordering and a standing sample.
- [The last milliseconds](the-last-milliseconds.md) of the tightest scenario, and what fresh seeds found.
- [The time that copying takes](the-time-to-copy.md): what slowed ten thousand validators, and gigabit links too.
- [One scheduler](one-scheduler.md), scavenging in place of waiting for a pause, and reserving a downlink.
- [Catching up beside live blocks](catching-up.md), and [overlapping blocks](overlapping-blocks.md).
- [Where the CPU goes](cpu.md), and why a block does not [start before it is encoded](starting-early.md).
- [The data path](data-path.md): threads for packets, a window, a burst to find fast links, and what bounds a node now.
- [Runs and lent connections](runs-and-lent-connections.md): a group of chunks as one unit, threads that wait for nobody, and windows for small socket buffers.
- [CPU on capped links](cpu-on-capped-links.md): what a wake-up and a burst cost, a longer tick for long blocks, and the tails of two loaded chains.
- [The stages of a block](stages-of-a-block.md): upload, coding, saving and download, each beside its floor.
- [The bypass](the-bypass.md): bursts that travel beside QUIC, a rebuild that begins early, and the waits of a fast local network.
- [Cache misses and lone packets](cache-misses-and-lone-packets.md): the last local gains in CPU and memory, and what bounds the rest.
- [One node among 150 peers](one-node-among-150.md): played peers that can load a real node, and its capacity.
- [Few and cheap turns](few-and-cheap-turns.md): why sending whole groups saves no CPU, what does, and two faults of the transport.
- [A slower loopback](a-slower-loopback.md), traced to a thread and a rebuild, and a tick that the paths hide.
- [The release beside earlier builds](the-release-beside-earlier-builds.md): 9ef0a9f2 and the first version, in alternating runs.
- [A flat profile](a-flat-profile.md): what the compiler gains, and why a socket filter does not stop short junk.
- [The advice on full cores](advice-on-full-cores.md): why an overloaded chain settles at a quarter of what they carry, and a rule that was not merged.
- [Real nodes beside 02005d91](real-nodes-beside-02005d91.md): every run on one machine, and a saturated host.
- [The figures of wire version 2](figures-of-wire-version-2.md), from before the live path was rebuilt.
- [The figures of wire version 3](figures-of-wire-version-3.md), beside the last release.
- [The figures of wire version 5](figures-of-wire-version-5.md): the standard scenarios on fresh seeds, and CPU.
- [Tests that got worse](regressions-beside-the-credit.md) with the credit and the downlink's budget.
- [The full size, on 125 machines](full-size.md).
- [What the fixes cost](what-the-fixes-cost.md), on paired seeds.
- [Beside commonware, BitTorrent, gossipsub and SEACAST](peers.md), and [the delay on their links](the-delay-line.md).
- [Beside Turbine and others under sustained load](peers-under-load.md), and [again with wire 5](rivals-beside-wire-5.md): TCP, uneven blocks, CPU, and why 85% is missed.
- [No more seeds on full links](no-more-seeds-on-full-links.md).
- Overload: [the queue at the sender](the-queue-at-the-sender.md), [one budget for repair](one-budget-for-repair.md), and [starved cores, beside the rivals](starved-cores.md).
- [Short CPU, beside the release](short-cpu-beside-the-release.md): the method, and what stands in the way of each miss.
- [A window for seeds](a-window-for-seeds.md), so that an outage leaves a proposer enough to finish.
- [Decoding before the last chunk](decoding-before-the-last-chunk.md).

## How we know

- [Races in the cases on real processes](races-in-the-cases.md), and where a takeover's time went.
- [Two failures in CI](two-failures-in-ci.md) that left no message, and [the races of real nodes](races-of-real-nodes.md).
- [A redesign that waited for its simulations](a-redesign-that-waits.md), and what they found.
- [One rig and one checker](one-rig.md) for the tests on real processes.
- [Faults under load, checked against each promise](faults-under-load.md), [again after the redesigns](the-redesigns-under-faults.md), and [for the release](the-release-against-the-promises.md).
- [The tests that changed with wire version 5](changed-tests-of-wire-5.md): a verdict on each, and which got weaker.
- [The tests that changed with deadlines and trees](changed-tests-of-deadlines-and-trees.md): a verdict on each, and a measure that reads lower. [Those that changed with paths and bulletins](changed-tests-of-paths-and-bulletins.md).
- [The tests that changed before the release](changed-tests-of-the-release.md): a verdict on each, and a reading of the last changes to the product.
- [The known issues after the ledger](known-issues-after-the-ledger.md), and [earlier ones in figures](known-issues-in-figures.md).
- [What strict histories still find](what-strict-histories-still-find.md).
- [A quicker CI](a-quicker-ci.md).
- [Tests on a starved host](tests-on-a-starved-host.md).
- [Scenarios near their limits](scenarios-near-their-limits.md), and what was done when their seeds failed.
- [Emulated links](emulated-links.md), [the simulator](simulator.md), and [judging every reply](judging-every-reply.md) in it.
- [A simulated CPU](a-simulated-cpu.md): charging nodes measured prices, and how well that predicts a collapse.
- [Cheaper simulations](cheaper-simulations.md): what grew with the set, and the flat profile that is left.
- [Comparing builds on paired seeds](comparing-builds.md), and [testing the connections between parts](testing-the-connections.md).
- [A black-box conformance suite](conformance.md), and [checking the checks](checking-the-checks.md).
- [Checks with no excuse](checks-with-no-excuse.md), and the nightly job.
- [An audit of the new core](audit-of-the-new-core.md), [of items, rounds and followers](audit-of-items-rounds-and-followers.md), and [of the ledger and signing](audit-of-the-ledger.md), on real processes.
- [The final audit](the-final-audit.md): each promise, on capped links at 70% load.
- [The record against the promises](the-record-against-the-promises.md): what held under faults, row by row.
- [Aborts and stale answers](aborts.md), and why the fuzzer had missed them.
- [A run that grew after it was hashed](hashed-runs.md), and an audit of what a peer can make panic.
- [A wire that can grow](a-wire-that-can-grow.md): lengths, skipped kinds, and features on each link.
- [Tests that passed by their seeds](tests-that-passed-by-their-seeds.md): five simulations that new draws made fail, and how often each fails on both builds.
- [A proposer that seemed to upload 875 times its block](upload-of-tiny-blocks.md): three faults of the measure.
- [Attackers that collude](attackers.md), and what each attack did to the first version.
- [Relays and receivers under attack](relays-under-attack.md): levels, challengers, and grants that junk takes away.
- [Grants that must be earned](earned-grants.md): one debt for all junk, and challengers side by side.
- [Searching for attacks](searching-for-attacks.md).
- [A search that also draws chains and clients](wider-search.md).
- [Late blocks, traced](late-blocks-traced.md), and how many links a node has.
- [Faults on separate machines](faults-on-machines.md), [the soak](soak.md), and [one of a fast chain](a-soak-of-a-fast-chain.md).
- [Wire version 3 on separate machines](wire-3-on-machines.md): the full size, full links, and real power cuts.
- [Wire version 5 on separate machines](wire-5-on-machines.md): the same again, and 2,000 followers.
- [Overload on separate machines](overload-on-machines.md), and [where the time then goes](where-the-time-goes-after-overload.md).

## Earlier words

| then | now |
|---|---|
| panel | random sample |
| witness, of seeds | monitor |
| place; crowd | priority; subscription flood |
| search, among links or of a rate | lookup of holders; probe |
| press, boldness | competitive mode, pacing gain |
| round, as a timer | housekeeping |
| stand-in | a header that a node made up for a block with no slot; now a pinned or fetched claim |
| lease | a claim's running time |
| refill, canvass; stray | repair; a block that few peers listed |
| errand, carrier | a relayed search, and its relay |
| jury; trace | a large set's sample; a witness's spans |
