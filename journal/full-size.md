# The full size, on 125 machines

## The problem

Swell is for 1,000 validators and 16 MB blocks, and that had only been simulated. One machine cannot
run it: a block is 15 million packets and 400 CPU-seconds, within 2 s.

## The set-up

125 virtual machines of 8 EPYC cores, with eight validators on each, so one core for each. Packets
crossed between machines with an MTU of 1,500, through tunnels that took about as much CPU as the
validators did. The round trip was about 2 ms. **The caps, the world's delays and the storm's loss were
emulated** in each process, on top of that network. Time was not stretched. Every machine ran

    swell testnet scenarios/tidewater.toml --hosts ... --index I --start-at T --out out

and `swell check` merged the parts. We had rehearsed on twelve machines. The figures are in
[those of the first release](figures-of-the-first-release.md#real-on-separate-machines).

## Against the simulator

p99 was 1.77 s in the calm, where the simulator says 1.64, and 1.75 s in the storm, where it says 1.72.
Both are within 10%. Three things differ.

**The calm was no faster than the storm.** It has 1,000 processes where the storm has 700, on the same
machines. Its slowest hundredth of pairs were not spread evenly: 92 of the 200 were on four machines.

**The network lost packets that the scenario did not ask for.** The median machine's tunnel dropped 1.2%
of what it was given, and the worst 16%. So the calm run was not quite calm. No socket buffer overflowed.

**Validators downloaded 1.303 times the block**, against 1.15 simulated, and a limit of 1.3. The excess
is all in fast validators' copies of fast proposers' blocks:

| calm run | at 100 Mbps download | over 300 Mbps download | p50 |
|---|--:|--:|--:|
| blocks from proposers at 100 Mbps | 1.15-1.18 | 1.15-1.23 | 1.56-1.68 s |
| blocks from proposers over 250 Mbps | 1.18-1.20 | 1.58-1.72 | 1.06-1.10 s |

Such a block's p50 is 0.77 s when simulated. Eight validators then want over 2 Gbit/s of one tunnel,
which we take to queue; a Stop waits in that queue, and providers go on sending meanwhile. We did not
measure the queue, so this is the likeliest cause and no more. A provider could pause at its share of k,
but that would hold back just the lanes that must make up for dead ones. We did not build it.
