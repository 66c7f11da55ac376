# M3: a low estimate of a link sticks

**How it showed.** After a burst of loss, on a narrow path, or on a link that had recovered, a block took 14 to 49 s. A downlink of 1 Gbps was read as 2.7 kB/s from one packet. A fetch beside TCP took 13.7 s.

**Cause.** Old blocks may use 0.9 of the uplink's estimate, raising it takes 0.9, and the next probe was minutes away. The downlink's window was a product of its estimate and of two shares, with no floor.

**Fix.** An uplink that carries over half of its estimate with no queue is probed, from 3 Mbit/s up (`egress/scavenger.rs`, `capacity/prober.rs`). The askers' word is not taken for it, since they may lie.
The downlink needs no probe: the [backstop](bug-M5-a-decoy-holds-up-a-block.md) asks for twice the estimate while nothing queues, and what arrives raises it. A train of under four packets is not read.

**What failed first.** Three more things vetoed that probe on real processes, and each had to go: the node's own turn, which never ends on a halted chain; heavy loss that had been taken for a policer;
and, under `max_up_mbps`, the pieces that kept the pacer full, so that no padding left. Counting relayed pieces as a backlog had every node probe after each large block.
On 2.2 Mbps, confirming trains took so long that `restarted-proposer-loses-an-allowance-7002355` missed its 12 s, so a slow link now has none for a backlog.

**After.** Real processes, one run each: the recovered link 4.5 s (49 s before); 6.6 s after 70% loss and 8.9 s after 85% (17 s to over 45 s); 6.9 s at worst in 12 tries on the narrow path.

**Tests.** `old_blocks_that_wait_for_a_clear_uplink_…`, `an_estimate_of_the_downlink_that_is_far_too_low_…`, and `fetch-beside-tcp` and `train-of-one-packet` in `scenarios/links`.

**Cost.** While old blocks fill an uplink, a train every 4 s, of 100 ms or on a slow link of up to 500 ms, which leeches can bring about. One may run just before the node's turn.
That passes the promised 0.9% of padding, and is open: six leeches bring it to 3% (`known_issue_m3_…`).

**A policer earns no longer wait.** A probe that had borne one out used to be followed by 12 s without one, and heavy loss that lasts through two probes looks the same: 14.3 MB left a 100 Mbps uplink in the next 12 s.
That rule is deleted. After 50 to 95% loss for 0.5 to 10 s, 16 MB now leave within 7 s in each of 200 modelled runs (`an_uplink_carries_16_mb_…`). Behind a real policer, a lasting backlog costs 4 to 6% in padding.

Liars could hold the estimate down too: see [N-fetch3](bug-N-fetch3-leeches-throttle-a-holder.md).

**What is left.** A second reader drew 200 networks with one holder, whose estimates were 10 to 300 times too low or whose links had just recovered. One missed the 12 s; of the first 50, 16 did at `702784d`.
In that one all uplinks are underrated (`known-issues/M3-every-uplink-is-underrated-a-hundredfold`). It has not been traced.
