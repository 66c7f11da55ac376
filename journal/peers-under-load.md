# Comparing with peers under sustained load

[The first comparison](peers.md) sends one block, and waits for quiet links. That cannot show a backlog, and it left out Turbine.
`bench/peers/run sustained` publishes on a fixed schedule instead. [Its README](../bench/peers/README.md#sustained-load) has the method.

## Results

| goal | Swell | best peer | verdict |
|---|---|---|---|
| twice the load that Turbine carries | 80%; at 90% p99 is 3.0 s | 45% if 3% of deliveries are repaired; 40% with next to none | **missed: 1.8 times** |
| half of tuned commonware's p99 at 72% | 0.545 s; seed 2: 0.672; with loss 0.625 | 1.105; 1.569; 2.451 | holds: 0.49; 0.43; 0.26 |
| no slower at 20%, with one proposer | 0.274 s; seed 2: 0.308; with loss 0.361 | commonware in slices 0.288; 0.306; Turbine 0.390 | a tie without loss; holds with it |
| the same, with everybody proposing | 0.236 s; with loss 0.341 | plain broadcast 0.193; 0.881 | **missed without loss** |

Swell has one run of each case, so the margin at 72% is within its noise. commonware's 1.105 s is the best of seven, whose median is 2.5 s.
The plain broadcast takes one hop and sends no parity, which suits a few hosts that all propose and never fail.
With everybody proposing at 80% and loss, **Swell took 3.5 s** on a saturated machine, and the plain broadcast 0.99. An earlier build took 1.8 s there in simulation, so the machine is not the only cause.

The last release, 02005d91, ran between Swell's runs. It took 0.37, 2.13 and 5.24 s at 20, 72 and 80%, where Swell now takes 0.27, 0.55 and 0.89.

## Are the peers as fast as they should be?

A system's ceiling is the load at which its download fills the slowest link. The draft was an earlier harness, mostly run for 50 slots.

| peer | download, in blocks | ceiling | carried, without loss | p99 at 20%: now; the draft |
|---|--:|--:|--:|--:|
| Turbine | 2.66 | 38% | 45% | 0.38; 0.39 |
| commonware, as shipped | 3.18 | 31% | 35% | 0.42; 0.48 |
| commonware, in slices | 1.16 | 86% | 72% | 0.29; 0.29 |
| gossipsub | 2.0 | 50% | 35% | 0.84; 0.90 |
| plain broadcast | 1.06 | over 90% | 80%, the most tried | 0.19 |

The first two pass their ceilings because a receiver needs only part of what is sent. Two others stop short, probably at a slow proposer's uplink: commonware's sends two copies in its slot, and gossipsub's three.
At 72% the draft's best over a minute for commonware in slices was 1.43 s.

The delay line falls behind under commonware's bursts, by up to 100 ms. As a control, batch C repeats seven such cases at a quarter of the rates, where the line is on time. None then carries a load that it did not, or beats its best run at a load that it carries.

## Tuning, and a wrong guess

- Turbine's leader is best at its own uplink's rate at 20%, and at 1.5 times the slowest link's above that (`middle`). Stakes in proportion to uplinks gained little. No pace carried 50%, where 10% of deliveries or more were missing. 45% is marginal: two of four runs at full rates missed over 5%.
- commonware in slices needs less parity as the load rises: two thirds of the shards rebuild a slice at 20%, five sixths at 50%, and all but one at 72%. Reno is best up to 50% without loss, and BBR otherwise.
- The plain broadcast is best with BBR, and at 80% with a deep queue. Reno ran only on a saturated machine.
- We guessed that 32 cores could run six networks at once (batch A). They cannot, and even three touch 90% at times. Saturation hurt Swell and Turbine most: with everybody proposing at 72 or 80%, Swell did not deliver most pairs in three of four runs.

Check P2a is Swell's deadline, and P4 its proposer's cap. In the P4 failures that we read, the node's counters did not add up to the link's, so the checker charged one block with all of the link's bytes. The final code showed that only on a saturated machine. The cause is not traced.

## Decisions

| question | chosen | rejected |
|---|---|---|
| How is a copy checked? | The host hashes it on another thread after its clock stops, and the harness compares the hashes | Keeping all copies until the end takes 7 GB at 80% load. Letting a host compare with the source file gives receivers the block, and makes them their own judges |
| Do the two comparisons share hosts? | Yes: every order names its block | A first draft gave the hosts new orders, which broke the first comparison |
| Which settings does a peer get? | Several variants run, and the best counts at each load | In the draft's trials, commonware in slices was fastest with much parity at a low load, and with little at a high one |
| What if Swell refuses a block? | All its pairs are undelivered | Taking the testnet's p99, which counts only the pairs that it lists |
| When is a load carried? | Each third of the run has a p99 within 2 s | A whole run's p99 shows less of a growing backlog |
| Turbine has no repair. What of its missing blocks? | Up to 5% of pairs are left out of its times. The share was fixed before the runs | Counting them, which gives it 40% and Swell its goal |

## Building Agave's crates

- A fresh resolution of version 4.1.2 does not compile, because its dependencies then use two versions of `wincode`. Our lock file began as the one that `solana-turbine` publishes. Do not run `cargo update` on it.
- The crates would compile RocksDB, OpenSSL and protoc from source. The host calls none of them, so the build uses Debian's. It links with mold, lld and GNU ld.
- `get_broadcast_peer` is private, so the leader finds each shred's root by asking every host's tree. That is off the clock.

## Every run

| batch | machine | networks at once | Swell |
|---|---|---|---|
| A | 32-core EPYC | 6 | d69a5111 |
| B | the same kind | 3 or 4 | |
| C | four cores of a busy Xeon; the peers have no link-time optimisation | 1 | |
| D | 32-core EPYC | 5, out of step, so that about 3 were under load | cc0907cd, with its data in memory |

Cases were picked from the sweep, and run one by one through its functions. `sustained.jsonl` was assembled from these rounded rows: for seed 1 at full rates, it has each variant's best run, and Swell's of batch D.
Times are in seconds. CPU is the whole machine's peak, and *line* is the delay line's p99 lateness in ms.

| system | variant | loss | load | batch | p50 | p99 | worst third | undelivered | download | CPU | line | notes |
|---|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|---|
| commonware | bbr | 0 | 20 | A | 0.333 | 0.769 | 0.81 | 0 | 3.17 | 0.985 | 32.3 |  |
| commonware | reno | 0 | 20 | A | 0.254 | 0.615 | 0.698 | 0 | 3.169 | 0.979 | 36.8 |  |
| commonware | reno | 0 | 20 | B | 0.22 | 0.421 | 0.466 | 0 | 3.18 | 0.758 | 35.8 |  |
| commonware | reno | 0 | 20 | C | 0.225 | 0.507 | 0.526 | 0 | 3.215 | 0.994 | 0.6 | 25 Mbps |
| commonware | reno | 0 | 35 | A | 0.439 | 1.824 | 1.993 | 0 | 2.99 | 0.986 | 67.8 |  |
| commonware | reno | 0 | 35 | B | 0.364 | 1.706 | 2.223 | 0 | 2.992 | 0.897 | 72.3 |  |
| commonware | reno | 0 | 35 | C | 0.331 | 2.408 | 2.593 | 0 | 3.096 | 1.0 | 0.6 | 25 Mbps |
| commonware | reno | 0 | 40 | B | 0.425 | 6.214 | 6.777 | 0 | 2.941 | 0.917 | 75.6 |  |
| commonware | reno | 0 | 40 | C | 0.377 | 2.945 | 3.238 | 0 | 2.989 | 0.934 | 0.6 | 25 Mbps |
| commonware | bbr | 0 | 50 | B | 0.571 | 13.266 | 14.049 | 0 | 2.816 | 0.934 | 100.0 |  |
| commonware | bbr | 5 | 20 | A | 0.542 | 1.061 | 1.111 | 0 | 3.254 | 0.949 | 1.9 |  |
| commonware | bbr | 5 | 20 | B | 0.544 | 1.033 | 1.048 | 0 | 3.247 | 0.5 | 2.5 |  |
| commonware | bbr | 5 | 28 | C | 0.712 | 1.522 | 1.575 | 0 | 3.242 | 1.0 | 1.1 |  |
| commonware | bbr | 5 | 35 | A | 0.955 | 4.384 | 4.655 | 0 | 3.081 | 0.979 | 17.3 |  |
| commonware | bbr | 5 | 35 | B | 0.857 | 3.911 | 4.147 | 0 | 3.088 | 0.834 | 17.3 |  |
| commonware | bbr | 5 | 35 | C | 0.721 | 4.456 | 5.264 | 0 | 3.175 | 0.986 | 0.6 | 25 Mbps |
| commonware-plain | bbr | 0 | 20 | A | 0.08 | 0.193 | 0.194 | 0 | 1.068 | 0.893 | 5.5 |  |
| commonware-plain | bbr | 0 | 20 | B | 0.08 | 0.194 | 0.194 | 0 | 1.068 | 0.746 | 4.4 |  |
| commonware-plain | reno | 0 | 20 | A | 0.09 | 0.3 | 0.324 | 0 | 1.059 | 0.976 | 3.7 |  |
| commonware-plain | bbr | 0 | 50 | B | 0.146 | 0.296 | 0.297 | 0 | 1.062 | 0.882 | 12.5 |  |
| commonware-plain | bbr | 0 | 72 | A | 0.331 | 2.611 | 2.756 | 0 | 1.056 | 0.984 | 60.0 |  |
| commonware-plain | bbr | 0 | 72 | B | 0.177 | 0.392 | 0.415 | 0 | 1.061 | 0.699 | 19.2 |  |
| commonware-plain | bbr | 0 | 72 | C | 0.158 | 0.431 | 0.434 | 0 | 1.069 | 0.966 | 0.6 | 25 Mbps |
| commonware-plain | bbr-shaped | 0 | 72 | B | 0.167 | 0.45 | 0.531 | 0 | 1.061 | 0.889 | 7.9 |  |
| commonware-plain | reno | 0 | 72 | A | 0.213 | 11.314 | 13.44 | 26 | 1.055 | 0.982 | 21.2 |  |
| commonware-plain | bbr | 0 | 80 | B | 0.188 | 0.576 | 0.812 | 0 | 1.059 | 0.9 | 25.2 |  |
| commonware-plain | bbr-shaped | 0 | 80 | B | 0.188 | 0.447 | 0.596 | 0 | 1.059 | 0.902 | 13.4 |  |
| commonware-plain | bbr | 5 | 20 | A | 0.26 | 0.913 | 0.95 | 0 | 1.086 | 0.952 | 0.7 |  |
| commonware-plain | bbr | 5 | 20 | B | 0.261 | 0.881 | 0.892 | 0 | 1.086 | 0.505 | 1.3 |  |
| commonware-plain | bbr | 5 | 50 | B | 0.33 | 0.92 | 0.952 | 0 | 1.082 | 0.873 | 3.8 |  |
| commonware-plain | bbr | 5 | 72 | A | 0.428 | 1.029 | 1.06 | 0 | 1.079 | 0.981 | 2.7 |  |
| commonware-plain | bbr | 5 | 72 | B | 0.397 | 0.992 | 1.054 | 0 | 1.079 | 0.842 | 2.7 |  |
| commonware-plain | bbr | 5 | 80 | B | 0.421 | 0.993 | 1.008 | 0 | 1.079 | 0.888 | 2.6 |  |
| commonware-sliced | five-sixths-reno | 0 | 20 | B | 0.228 | 0.296 | 0.301 | 0 | 1.299 | 0.768 | 1.3 |  |
| commonware-sliced | half-bbr | 0 | 20 | A | 0.233 | 0.409 | 0.464 | 0 | 2.131 | 0.98 | 3.5 |  |
| commonware-sliced | half-reno | 0 | 20 | A | 0.2 | 0.331 | 0.344 | 0 | 2.125 | 0.948 | 4.1 |  |
| commonware-sliced | two-thirds-reno | 0 | 20 | A | 0.191 | 0.288 | 0.315 | 0 | 1.604 | 0.906 | 2.2 |  |
| commonware-sliced | two-thirds-reno | 0 | 20 | B | 0.193 | 0.29 | 0.318 | 0 | 1.604 | 0.626 | 2.0 |  |
| commonware-sliced | two-thirds-reno | 0 | 20 | B | 0.197 | 0.306 | 0.334 | 0 | 1.605 | 0.531 | 1.3 | seed 2 |
| commonware-sliced | two-thirds-reno | 0 | 35 | B | 0.254 | 0.39 | 0.421 | 0 | 1.596 | 0.502 | 4.7 |  |
| commonware-sliced | five-sixths-reno | 0 | 50 | A | 0.341 | 0.461 | 0.465 | 0 | 1.281 | 0.884 | 3.7 |  |
| commonware-sliced | five-sixths-reno | 0 | 50 | B | 0.339 | 0.458 | 0.464 | 0 | 1.281 | 0.821 | 2.7 |  |
| commonware-sliced | five-sixths-bbr | 0 | 60 | B | 0.389 | 0.547 | 0.576 | 0 | 1.282 | 0.762 | 6.8 |  |
| commonware-sliced | five-sixths-reno | 0 | 60 | B | 0.388 | 0.823 | 0.919 | 0 | 1.28 | 0.801 | 3.7 |  |
| commonware-sliced | all-but-one-bbr | 0 | 72 | A | 0.481 | 1.105 | 1.586 | 0 | 1.164 | 0.852 | 13.4 |  |
| commonware-sliced | all-but-one-bbr | 0 | 72 | B | 0.48 | 2.591 | 3.069 | 0 | 1.164 | 0.607 | 7.0 |  |
| commonware-sliced | all-but-one-bbr | 0 | 72 | B | 0.594 | 1.738 | 2.046 | 0 | 1.163 | 0.913 | 17.7 | seed 2 |
| commonware-sliced | all-but-one-bbr | 0 | 72 | C | 0.532 | 2.222 | 2.357 | 0 | 1.196 | 0.969 | 0.6 | 25 Mbps |
| commonware-sliced | all-but-one-paced | 0 | 72 | A | 0.559 | 1.141 | 1.237 | 0 | 1.173 | 0.893 | 1.7 |  |
| commonware-sliced | all-but-one-paced | 0 | 72 | B | 0.751 | 23.647 | 23.991 | 0 | 1.173 | 0.87 | 6.0 |  |
| commonware-sliced | all-but-one-paced | 0 | 72 | B | 0.733 | 1.569 | 1.674 | 0 | 1.176 | 0.538 | 1.1 | seed 2 |
| commonware-sliced | five-sixths-bbr | 0 | 72 | A | 0.565 | 2.514 | 2.913 | 0 | 1.274 | 0.946 | 15.3 |  |
| commonware-sliced | five-sixths-bbr | 0 | 72 | B | 0.599 | 1.546 | 1.59 | 0 | 1.279 | 0.793 | 17.7 |  |
| commonware-sliced | five-sixths-paced | 0 | 72 | A | 0.768 | 9.574 | 10.007 | 0 | 1.284 | 0.88 | 1.7 |  |
| commonware-sliced | all-but-one-bbr | 0 | 80 | A | 0.751 | 3.037 | 3.319 | 0 | 1.163 | 0.89 | 20.0 |  |
| commonware-sliced | all-but-one-bbr | 0 | 80 | B | 0.856 | 8.519 | 8.781 | 0 | 1.161 | 0.895 | 20.8 |  |
| commonware-sliced | all-but-one-bbr | 0 | 80 | C | 1.03 | 8.241 | 8.568 | 0 | 1.193 | 0.98 | 0.6 | 25 Mbps |
| commonware-sliced | all-but-one-paced | 0 | 80 | A | 1.155 | 14.053 | 14.78 | 0 | 1.164 | 0.972 | 3.4 |  |
| commonware-sliced | all-but-one-paced | 0 | 80 | B | 1.324 | 19.52 | 20.174 | 0 | 1.17 | 0.762 | 1.9 |  |
| commonware-sliced | half-bbr | 5 | 20 | A | 0.556 | 1.049 | 1.058 | 0 | 2.193 | 0.855 | 1.3 |  |
| commonware-sliced | half-bbr | 5 | 20 | B | 0.577 | 1.041 | 1.046 | 0 | 2.192 | 0.935 | 11.4 |  |
| commonware-sliced | two-thirds-bbr | 5 | 20 | B | 0.653 | 1.188 | 1.24 | 0 | 1.666 | 0.274 | 0.6 |  |
| commonware-sliced | half-bbr | 5 | 35 | B | 0.733 | 1.302 | 1.352 | 0 | 2.177 | 0.722 | 0.7 |  |
| commonware-sliced | two-thirds-bbr | 5 | 35 | B | 0.746 | 1.272 | 1.301 | 0 | 1.647 | 0.899 | 1.0 |  |
| commonware-sliced | two-thirds-bbr | 5 | 45 | C | 0.838 | 1.503 | 1.65 | 0 | 1.639 | 0.945 | 0.6 |  |
| commonware-sliced | five-sixths-bbr | 5 | 50 | B | 1.056 | 2.089 | 2.476 | 0 | 1.311 | 0.812 | 1.2 |  |
| commonware-sliced | two-thirds-bbr | 5 | 50 | A | 0.91 | 1.625 | 2.05 | 0 | 1.635 | 0.949 | 0.9 |  |
| commonware-sliced | two-thirds-bbr | 5 | 50 | B | 0.96 | 5.65 | 5.831 | 0 | 1.634 | 0.92 | 0.9 |  |
| commonware-sliced | five-sixths-bbr | 5 | 60 | B | 1.17 | 3.929 | 4.371 | 0 | 1.309 | 0.892 | 3.0 |  |
| commonware-sliced | all-but-one-bbr | 5 | 72 | A | 1.673 | 9.218 | 9.563 | 0 | 1.187 | 0.984 | 6.2 |  |
| commonware-sliced | all-but-one-bbr | 5 | 72 | B | 1.495 | 6.494 | 6.79 | 0 | 1.188 | 0.797 | 1.4 |  |
| commonware-sliced | five-sixths-bbr | 5 | 72 | A | 1.721 | 6.139 | 6.427 | 0 | 1.304 | 0.983 | 10.6 |  |
| commonware-sliced | five-sixths-bbr | 5 | 72 | B | 1.328 | 2.451 | 2.558 | 0 | 1.304 | 0.811 | 1.4 |  |
| commonware-sliced | five-sixths-paced | 5 | 72 | B | 1.963 | 19.676 | 20.328 | 0 | 1.31 | 0.93 | 2.7 |  |
| gossipsub | 16-kib | 0 | 20 | A | 0.695 | 2.069 | 2.254 | 5 | 1.956 | 0.938 | 1.9 |  |
| gossipsub | 16-kib | 0 | 20 | B | 0.354 | 0.946 | 0.964 | 0 | 1.947 | 0.787 | 1.0 |  |
| gossipsub | 32-kib | 0 | 20 | A | 0.328 | 0.837 | 0.856 | 0 | 2.037 | 0.855 | 1.2 |  |
| gossipsub | 32-kib | 0 | 20 | B | 0.349 | 1.02 | 1.087 | 0 | 1.95 | 0.889 | 0.9 |  |
| gossipsub | 32-kib | 0 | 35 | A | 0.481 | 0.965 | 0.982 | 0 | 1.969 | 0.839 | 1.4 |  |
| gossipsub | 32-kib | 0 | 40 | B | 0.818 | 3.29 | 11.66 | 6 | 1.933 | 0.897 | 0.9 |  |
| gossipsub | 32-kib | 0 | 50 | B | 1.198 | 4.153 | never | 8 | 1.778 | 0.907 | 0.9 |  |
| gossipsub | 16-kib | 5 | 20 | A | 1.286 | 2.881 | 3.801 | 0 | 2.108 | 0.9 | 1.4 |  |
| gossipsub | 16-kib | 5 | 20 | B | 1.363 | 3.603 | 7.006 | 0 | 2.068 | 0.932 | 10.3 |  |
| gossipsub | 32-kib | 5 | 20 | A | 1.286 | 3.153 | 4.667 | 0 | 2.041 | 0.891 | 1.6 |  |
| swell | everybody | 0 | 20 | A | 0.444 | 13.948 | 15.187 | 0 | 2.189 | 0.981 | 0.9 | P2a, P2b, P2c, P2e, P4, P5c |
| swell | everybody | 0 | 20 | D | 0.129 | 0.236 | 0.239 | 0 | 2.184 | 0.872 | 0.6 |  |
| swell | leader | 0 | 20 | A | 0.261 | 5.153 | 5.883 | 0 | 1.807 | 0.983 | 5.0 | P2a, P2b, P2e, P4 |
| swell | leader | 0 | 20 | D | 0.165 | 0.274 | 0.275 | 0 | 1.898 | 0.455 | 0.6 |  |
| swell | leader | 0 | 20 | D | 0.182 | 0.308 | 0.319 | 0 | 1.949 | 0.782 | 0.6 | seed 2 |
| swell | leader | 0 | 40 | D | 0.243 | 0.35 | 0.353 | 0 | 1.574 | 0.851 | 0.6 |  |
| swell | everybody | 0 | 50 | D | 0.162 | 0.301 | 0.302 | 0 | 1.367 | 0.864 | 0.6 |  |
| swell | leader | 0 | 60 | D | 0.333 | 0.483 | 0.505 | 0 | 1.225 | 0.879 | 0.6 |  |
| swell | everybody | 0 | 72 | A | never | never | never | 12370 | 0.852 | 0.984 | 3.2 | P2a, P2b, P2c, P2e, P4, P5c |
| swell | everybody | 0 | 72 | D | 0.22 | 0.428 | 0.441 | 0 | 1.195 | 0.899 | 0.6 |  |
| swell | leader | 0 | 72 | A | 0.536 | 2.452 | 2.918 | 0 | 1.222 | 0.984 | 2.2 | P2a, P4 |
| swell | leader | 0 | 72 | D | 0.371 | 0.545 | 0.592 | 0 | 1.235 | 0.75 | 0.6 |  |
| swell | leader | 0 | 72 | D | 0.399 | 0.672 | 0.709 | 0 | 1.262 | 0.928 | 0.6 | seed 2 |
| swell | everybody | 0 | 80 | A | never | never | never | 15629 | 0.593 | 0.98 | 1.6 | P2a, P2b, P2c, P2e, P4, P5c |
| swell | everybody | 0 | 80 | D | 0.23 | 0.537 | 0.547 | 0 | 1.196 | 0.862 | 0.6 |  |
| swell | leader | 0 | 80 | A | 0.583 | 5.504 | 5.92 | 0 | 1.183 | 0.98 | 0.8 | P2a, P2b, P4 |
| swell | leader | 0 | 80 | D | 0.429 | 0.89 | 1.025 | 0 | 1.248 | 0.916 | 0.6 |  |
| swell | leader | 0 | 90 | D | 0.435 | 2.986 | 3.631 | 0 | 1.207 | 0.842 | 0.6 | P2a |
| swell | everybody | 5 | 20 | A | 0.209 | 0.55 | 0.64 | 0 | 2.045 | 0.948 | 1.2 | P4 |
| swell | everybody | 5 | 20 | D | 0.156 | 0.341 | 0.348 | 0 | 2.071 | 0.943 | 0.7 |  |
| swell | leader | 5 | 20 | A | 0.241 | 0.385 | 0.421 | 0 | 1.774 | 0.952 | 0.7 |  |
| swell | leader | 5 | 20 | D | 0.204 | 0.361 | 0.395 | 0 | 1.823 | 0.748 | 0.6 |  |
| swell | leader | 5 | 40 | D | 0.263 | 0.394 | 0.41 | 0 | 1.56 | 0.823 | 0.6 |  |
| swell | leader | 5 | 60 | D | 0.37 | 0.546 | 0.588 | 0 | 1.294 | 0.975 | 0.6 |  |
| swell | everybody | 5 | 72 | A | 0.317 | 0.711 | 0.726 | 0 | 1.28 | 0.954 | 0.7 | P4 |
| swell | everybody | 5 | 72 | D | 0.268 | 0.697 | 0.713 | 0 | 1.293 | 0.857 | 0.6 |  |
| swell | leader | 5 | 72 | A | 4.657 | 24.516 | never | 11 | 1.306 | 0.982 | 23.2 | P2a, P2b, P2c, P2e, P4, P5c |
| swell | leader | 5 | 72 | D | 0.43 | 0.625 | 0.679 | 0 | 1.273 | 0.921 | 0.6 |  |
| swell | everybody | 5 | 80 | A | never | never | never | 14663 | 0.58 | 0.989 | 0.9 | P2a, P2b, P2c, P2e, P4, P5c |
| swell | everybody | 5 | 80 | D | 0.358 | 3.491 | 3.964 | 0 | 1.318 | 0.973 | 0.6 | P2a, P4 |
| swell | leader | 5 | 80 | A | 0.534 | 1.16 | 1.314 | 0 | 1.228 | 0.94 | 1.2 | P4 |
| swell | leader | 5 | 80 | D | 0.45 | 1.031 | 1.285 | 0 | 1.266 | 0.856 | 0.6 |  |
| swell | leader | 5 | 90 | D | 0.508 | 3.926 | 4.16 | 0 | 1.239 | 0.975 | 0.6 | P2a |
| swell 02005d91 | leader | 0 | 20 | D | 0.215 | 0.374 | - | 0 | 1.9 | 0.579 | 0.6 |  |
| swell 02005d91 | leader | 0 | 72 | D | 0.466 | 2.134 | - | 0 | 1.555 | 0.832 | 0.6 | P2a, P4 |
| swell 02005d91 | leader | 0 | 80 | D | 0.506 | 5.241 | - | 0 | 1.504 | 0.804 | 0.6 | P2a |
| swell 02005d91 | leader | 5 | 72 | D | 0.526 | 2.09 | - | 0 | 1.547 | 0.776 | 0.6 | P2a |
| turbine | equal-stakes | 0 | 20 | A | 1.72 | never | never | 704 | 2.333 | 0.983 | 0.9 |  |
| turbine | equal-stakes | 0 | 20 | B | 0.237 | 0.387 | 0.391 | 0 | 2.656 | 0.785 | 1.4 |  |
| turbine | fast | 0 | 20 | A | 0.504 | never | never | 246 | 2.56 | 0.979 | 2.3 |  |
| turbine | fast | 0 | 20 | B | 0.221 | 0.383 | 0.386 | 0 | 2.656 | 0.618 | 1.9 |  |
| turbine | middle | 0 | 20 | A | 1.042 | never | never | 564 | 2.368 | 0.983 | 5.6 |  |
| turbine | equal-stakes | 0 | 35 | A | 0.33 | 0.597 | 0.624 | 18 | 2.587 | 0.703 | 0.6 |  |
| turbine | fast | 0 | 35 | A | 0.299 | 0.572 | 0.575 | 81 | 2.557 | 0.651 | 0.6 |  |
| turbine | middle | 0 | 35 | A | 0.388 | 0.517 | 0.518 | 0 | 2.62 | 0.712 | 0.6 |  |
| turbine | smooth | 0 | 35 | A | 0.508 | never | never | 471 | 2.42 | 0.982 | 0.7 |  |
| turbine | fast | 0 | 40 | A | 0.345 | never | never | 114 | 2.52 | 0.907 | 0.6 |  |
| turbine | middle | 0 | 40 | A | 0.433 | 0.603 | 0.606 | 1 | 2.585 | 0.707 | 0.6 |  |
| turbine | smooth | 0 | 40 | A | 0.563 | 0.726 | 0.73 | 2 | 2.599 | 0.685 | 0.6 |  |
| turbine | middle | 0 | 45 | C | 0.464 | 0.744 | 0.762 | 66 | 2.551 | 1.0 | 0.6 | 50 Mbps |
| turbine | middle | 0 | 45 | C | 0.522 | 0.878 | 0.931 | 56 | 2.553 | 0.998 | 0.6 |  |
| turbine | middle | 0 | 45 | C | 0.474 | never | never | 101 | 2.551 | 0.989 | 0.6 |  |
| turbine | fast | 0 | 50 | A | 0.403 | never | never | 305 | 2.459 | 0.85 | 0.6 |  |
| turbine | middle | 0 | 50 | A | 0.512 | never | never | 174 | 2.492 | 0.751 | 0.6 |  |
| turbine | middle | 0 | 50 | C | 0.509 | never | never | 147 | 2.493 | 0.97 | 0.6 | 50 Mbps |
| turbine | whole-slot | 0 | 50 | B | 0.572 | never | never | 211 | 2.495 | 0.895 | 7.0 |  |
| turbine | middle | 0 | 60 | A | 0.584 | never | never | 365 | 2.397 | 0.852 | 0.6 |  |
| turbine | fast | 5 | 20 | A | 0.22 | 0.39 | 0.395 | 0 | 2.523 | 0.879 | 0.9 |  |
| turbine | fast | 5 | 35 | A | 0.315 | 0.593 | 0.606 | 48 | 2.457 | 0.889 | 0.7 |  |
| turbine | middle | 5 | 35 | A | 0.392 | 0.524 | 0.529 | 0 | 2.49 | 0.904 | 0.7 |  |
| turbine | middle | 5 | 35 | B | 0.393 | 0.531 | 0.546 | 0 | 2.49 | 0.893 | 0.7 |  |
| turbine | middle | 5 | 40 | A | 0.433 | 0.597 | 0.604 | 0 | 2.476 | 0.692 | 0.6 |  |
| turbine | middle | 5 | 45 | C | 0.47 | 0.774 | 0.793 | 45 | 2.449 | 1.0 | 0.6 | 50 Mbps |
| turbine | middle | 5 | 45 | C | 0.752 | never | never | 289 | 2.418 | 1.0 | 0.6 |  |
| turbine | middle | 5 | 45 | C | 0.48 | 0.823 | 0.845 | 45 | 2.45 | 0.994 | 0.6 |  |
| turbine | middle | 5 | 50 | A | 0.511 | never | never | 159 | 2.392 | 0.713 | 0.6 |  |
| turbine | whole-slot | 5 | 50 | B | 0.56 | never | never | 167 | 2.397 | 0.834 | 0.8 |  |
