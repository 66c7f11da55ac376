# M38: one outage uses up both bursts that test a downlink

**Who found it.** A shipped scenario, after a change of timing moved this older defect onto its seed.

**How it showed.** An emptied validator took 22.9 s for a block, though it and the proposer had fast links. All other holders were slow.

**The cause.** Their queues made its downlink seem slow, so it spared the proposer, and had two bursts to test that.
An outage took the first whole. A lost burst counts twice, as a sign of a slow link, so none was left.

**The fix.** The first lost burst is not counted if the proposer's other packets pass the queue that the holders' wait in.
A policer has no such queue, and a queue that drops a burst would delay them. The sounding now goes on after the loss, to find that out.

**Tests.** `faults/every-holder-slows-and-a-burst-is-reordered` takes 10.5 s. Its seed 13 had no block after 25 s, and takes 8.9 s. Seeds 1 to 16 pass.

**What it cost.** At most two more bursts in a fetch that has lost one, and about one Query a second. The tests of the proposer's cap hold.

**Still open.** Of seeds 17 to 40, four break P2c, exactly as before. On 18 and 19 the first burst is asked for only after 9 s.
On 34 and 36 both bursts are used up without a lasting draw. Neither was traced further.

**Two more defects,** traced on the seed of `faults/outages-spoil-the-only-bursts`, which is required again. In both, a burst had passed, and an outage then ended the draw and wasted it.

- A draw waits out one silence of 500 ms. But it ended 500 ms after its burst had passed, so a silence that began a moment later was never waited for. One period of silence now counts.
- A draw also ended if its link fell silent. It now ends only if the link goes.

Test: `a_draw_waits_out_a_silence_…` for the first. That seed took 15.2 s, and takes 8.4 s. One seed of 20 still fails, and is now the known issue's. On a seed that was traced, the proposer refused for 3 s after the burst, while slow holders still said that they reach the asker.
