# NAT, IPv6, names and small MTUs

## The problem

Home validators sit behind NAT and tunnels. Loopback and the emulated links show neither, so we built
them in the kernel: `bench/real-network.py` runs 16 `swell run` processes in network namespaces, at
12.5 Mbps with no delay, and publishes six 2 MB blocks. The floor is 1.28 s. Four validators are odd in
some way, and they propose every other block.

## Where it stands

Real, release build, four cases at once on a shared machine. Seconds from the publish call.

| case | odd ones: median | worst | others: median | worst |
|---|---|---|---|---|
| nothing odd | 1.44 | 1.46 | 1.45 | 1.48 |
| stateful firewall, NAT with random ports and 10 s timeouts | 1.48 | 1.51 | 1.46 | 1.52 |
| the same, and the NATs lose their state between blocks | 1.49 | 1.53 | 1.48 | 1.53 |
| IPv6 alone | 1.46 | 1.51 | 1.46 | 1.49 |
| names from dnsmasq, some with IPv6 alone | 1.46 | 1.62 | 1.46 | 1.71 |
| MTU 1,492, dropping silently | 1.49 | 1.70 | 1.47 | 1.79 |
| MTU 1,400 on the interface | 1.54 | 1.66 | 1.53 | 1.79 |
| MTU 1,280, dropping silently | 1.55 | 1.63 | 1.54 | 1.75 |
| the same on IPv6 alone (run by itself) | 1.58 | 1.64 | 1.58 | 1.66 |

These are from the script's first form, which built a bridge of its own. It now borrows the lab's routed
links, so that network namespaces are built in one place. All nine cases passed on those too, with
medians of 1.47 to 1.57 s and a worst pair of 1.62 s (real, dev build, three cases at once).

Rows five to eight shared a run, whose first block met a machine with no idle core; that block is each
one's worst. An earlier run of all eight at once, while other work raised the load average to 140 on
32 cores, failed, the plain case too: two or three blocks in a row took over 4 s, and the
last block was back to about 2 s. A node needs its CPU.

## Small MTUs: the first block was late

At first a path was found to be narrow by losing chunks on it. That costs nothing on a wide path, and
passed its unit tests. On real links the whole network paid for it once. The slowest validator's time
for the first block (real, test build, busy machine):

| | MTU 1,400 | MTU 1,280 | nothing odd |
|---|---|---|---|
| learn from lost chunks | 2.30 | 2.57 | 1.59 |
| **try the path with padding first** | 1.76 | 1.71 | 1.74 |

Options that we weighed and did not build:

- *Try every connection.* It adds 3 KB to a 3.9 KB handshake, for everyone, and some handshakes happen
  while a block is flowing.
- *Read the interface's MTU, or have it configured.* Neither sees a narrow hop that drops silently.

What is narrow is nearly always one end's own link. So a node tries new paths only until four in a
row prove wide, and a node that sees a peer's trial fail tries its own direction. A node on a narrow
link thus tries them all, and the others try little beyond their first few.

## NAT: an entry must be reachable

A validator with no address dials everyone that it needs, and that worked from the start. We had
missed that two such validators can never link. One that was chosen as an entry could not copy to the
other. Now only validators with an address are in a lane's core.

Simulated p99 in seconds: `scenarios/faults/behind-nat.toml` with every link drawn from 12.5 to
62.5 Mbps, and its count and share changed. One seed, eight blocks, nothing undelivered.

| validators | share behind NAT | anyone may be an entry | **only those with an address** |
|---|---|---|---|
| 16 | 50% | 1.68 | 1.49 |
| 32 | 25% | 1.34 | 1.30 |
| 32 | 50% | 1.48 | 1.30 |
| 32 | 75% | 2.07 | 2.14 |
| 100 | 50% | 1.63 | 1.45 |
| 250 | 25% | 1.57 | 1.54 |
| 250 | 50% | 1.72 | 1.55 |
| 250 | 75% | 2.75 | 2.08 |

At three quarters the deadline is missed either way, presumably because every packet for a validator
behind NAT must then come from the remaining quarter. Hole punching would lift that, and is not built.

The scenario as shipped, on 32 real processes with world delays: p99 1.71 s, no promise broken.

## Asking whether a peer is there

`swell doctor` cannot dial with the validator's key: a newer connection replaces an older, so it would
cut the running node off from each peer in turn. A throwaway key would make every peer log a stranger.
But in TLS the server proves its key first, so the doctor hangs up at that point, having learnt the
peer's key, chain and wire version and shown nothing.
