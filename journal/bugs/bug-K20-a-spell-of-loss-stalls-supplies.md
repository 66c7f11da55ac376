# K20: a spell of loss leaves a node's supplies out of reach

**Found by** the test of clients' records.

**How it showed.** Five validators had three proposers in each slot of 300 ms. After 4 s with 55% loss, one took its uplink for 0.3 Mbps. It was ready and confirmed a supply of 50 kB, which a peer still called *missing* after 30 s. 2e02cc78 shows it too.

**Cause.** Random loss looks like a policer, so each two readings lowered the estimate to what had just been delivered. No train runs while turns are frequent.
The search that [stands in for trains](bug-N-port5-a-brief-loss-starves-followers.md) began only if most pieces were old ones or seeds. Here relayed pieces filled the estimate, so no old piece was ever sent.

**Fix.** An overload's loss ends once the link is offered less. So heavy loss that lasts 1.5 s with no queue is a *spell* (`capacity/spell.rs`). If the uplink's estimate fell in it, a startup begins as soon as it ends. Doing so for a downlink too slowed a fetch beside TCP from 8.8 to 12.1 s.
And a node that is always capped now searches whenever traffic of any kind fills an unchecked estimate. That covers shorter spells.

**Since then,** [regrowth](../capacity-and-pace.md#regrowth) has replaced both rules.

**Tests.** `so_it_does_at_once_from_a_spell_of_random_loss_…`, `relayed_pieces_that_fill_the_estimate_…` and the script. The supply comes in 0.1 to 4.4 s.

**Cost.** The estimate still falls while the loss lasts. A policer that slows to a tenth passes for a spell once, and is then offered twice its rate for two readings.
