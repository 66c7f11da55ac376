# The release beside earlier builds

**The question.** How does the release, 404eff6c, compare on real processes with the last one, 9ef0a9f2, and with [the first version that worked](first-light.md), de26f9a?

- **`brief-storm` misses its 1.98 s in all six runs,** at 2.004 to 2.032 s. That is level with 9ef0a9f2, and it breaks the promise of 2 s (P2a).
- **No target for CPU or loopback is met.** `full-links` takes 0.73 of the CPU, and the busiest thread in `sixteen` 0.66. Loopback is no faster, and may be slower.
- Nodes take 7 to 15% more memory than at 9ef0a9f2, and `small-blocks` downloads 13% more.
- **Twelve validators at 85% load take 0.81 s in their worst third, down from 2.15.**

Every pair was delivered in every run, and its bytes were compared with those published.

Each comparison had a 32-core EPYC virtual machine without GFNI to itself. Builds are of `cargo build --release --locked`, links are emulated, and data is in memory.
Old and new took three turns each, old first, with the same fresh seed in each pair of runs. A cell has the three runs in order, and a ratio is of their medians.

## Beside 9ef0a9f2

Both builds ran the release's scripts and scenarios, with `SEED` from 77411 to 77413:

    cost() { port=$1; shift; bench/cpu/cost.py $SWELL "$@" --data /dev/shm --testnet="--seed $SEED --port $port"; }
    sed 's/mbps = 25,/mbps = 100,/; s/\[25, 125\]/[100, 500]/; s/size_mb = 1.125/size_mb = 4.25/' \
        scenarios/links/twelve-at-nine-tenths-load.toml > twelve.toml

    cost 13000 scenarios/load/full-links.toml --validators 32 --slots 120 &
    cost 14000 scenarios/proposers/sixteen.toml --validators 16 --slots 30 --set warm_up_s=48 &
    cost 15000 scenarios/tidewater.toml --validators 32 --slots 3 --set warm_up_s=62 &
    wait
    cost 16000 scenarios/brief-storm.toml --slots 4 &
    cost 17000 scenarios/load/small-blocks.toml --slots 25 --set warm_up_s=50 &
    (sleep 32; cost 18000 twelve.toml --slots 60 --set tail_s=10) &
    wait
    bench/throughput/run.py $SWELL --data /dev/shm
    bench/throughput/run.py $SWELL --data /dev/shm --mb 1 --blocks 300

**Networks overlapped.** Three warm-ups were lengthened so that only one network would move blocks at a time, beside one or two idle ones. The twelve started during the storm's blocks. Loopback ran alone.
Our copy of `cost.py` also printed `window_s`, `max_s`, `undelivered`, `violations`, `download_mean` and `rss_mb_max` from the testnet's summary.

**The host was busy in the release's first run and in 9ef0a9f2's second.** Loopback lost about a third in both, and the medians leave those two out.

| a run of about 215 s | 9ef0a9f2 | 404eff6c |
|---|---|---|
| the cores' wait for the host, s | 2.4, **131**, 1.4 | **99**, 19, 2.0 |
| all CPU, s | 997, 1,088, 951 | 1,001, 933, 910 |

| s | pairs | 9ef0a9f2 | 404eff6c | medians | ratio | target |
|---|--:|---|---|---|--:|--:|
| `brief-storm`, p99 | 276 | 2.012, 2.035, 2.024 | **2.032, 2.022, 2.011** | 2.024; **2.022** | 1.00 | 1.98 |
| `full-links`, p99 | 3,720 | 0.361, 0.366, 0.375 | 0.371, 0.372, 0.388 | 0.366; 0.372 | 1.02 | |
| its worst third | | 0.364, 0.379, 0.402 | 0.380, 0.381, 0.403 | 0.379; 0.381 | 1.01 | 0.45 |
| `tidewater`, p99 | 93 | 1.670, 1.734, 1.667 | 1.670, 1.644, 1.653 | 1.670; 1.653 | 0.99 | |
| `small-blocks`, p99 | 2,475 | 0.163, 0.184, 0.159 | 0.159, 0.171, 0.155 | 0.163; 0.159 | 0.98 | |
| `sixteen`, p99 | 7,200 | 0.336, 0.391, 0.295 | 0.330, 0.288, 0.314 | 0.336; 0.314 | 0.93 | |
| its worst third | | 0.347, 0.435, 0.307 | 0.360, 0.294, 0.314 | 0.347; 0.314 | 0.90 | 0.42 |
| twelve at 85%, p99 | 660 | 1.53, 1.74, 2.22 | 0.74, 0.86, 0.72 | 1.74; 0.74 | 0.43 | |
| its worst third | | 2.15, 1.82, 2.78 | 0.74, 0.89, 0.81 | 2.15; 0.81 | 0.38 | 1.2 |
| its slowest pair | | 3.67, 3.56, 4.23 | 0.86, 1.30, 0.96 | 3.67; 0.96 | 0.26 | |

Only the twelve's ranges are apart. No median p99 grew by 5%, though `full-links` is 6 to 13 ms later on each seed.
The checker counted 43, 96 and 74 violations in the storm for 9ef0a9f2, and 61, 115 and 29 for the release. We did not print their kind; in the storms below, all are pairs later than 2 s.
It also counted 10 among 9ef0a9f2's twelve on the third seed, and no others.

| | 9ef0a9f2 | 404eff6c | medians | ratio | target |
|---|---|---|---|--:|--:|
| `full-links`, CPU-ms a node and block | 23.0, 26.0, 20.4 | 16.9, 16.5, 16.8 | 23.0; 16.8 | **0.73** | 0.6 |
| `tidewater`, likewise | 287, 336, 277 | 302, 271, 274 | 287; 274 | **0.95** | 0.65 |
| `small-blocks`, likewise | 18.2, 23.2, 18.3 | 17.8, 16.2, 15.7 | 18.3; 16.2 | **0.89** | 0.5 |
| `brief-storm`, likewise | 164, 218, 162 | 194, 171, 171 | 164; 171 | 1.04 | |
| twelve at 85%, likewise | 52.3, 55.6, 56.7 | 71.9, 54.9, 51.3 | 55.6; 54.9 | 0.99 | |
| `sixteen`, likewise | 15.4, 13.7, 13.3 | 13.9, 13.4, 13.2 | 13.7; 13.4 | 0.98 | |
| `sixteen`, cores of a node's busiest thread | 0.52, 0.55, 0.53 | 0.35, 0.35, 0.34 | 0.53; 0.35 | **0.66** | 0.5 |
| loopback, 16 MB: Gbit/s | 2.88, 1.92, 3.04 | 1.74, 2.82, 2.77 | 2.88; 2.77 | **0.96** | 1.3 |
| CPU-ms a MB | 5.64, 7.12, 5.73 | 7.43, 5.51, 5.92 | 5.73; 5.92 | 1.03 | |
| loopback, 1 MB: Gbit/s | 0.86, 0.64, 0.86 | 0.51, 0.89, 0.79 | 0.86; 0.79 | **0.92** | 1.5 |
| CPU-ms a MB | 9.36, 11.75, 9.38 | 13.94, 9.17, 10.46 | 9.38; 10.46 | 1.12 | |
| `small-blocks`, download | 2.47, 2.58, 2.62 | 2.92, 2.87, 3.06 | 2.58; 2.92 | 1.13 | |
| twelve at 85%, download | 1.21, 1.25, 1.27 | 1.17, 1.18, 1.18 | 1.25; 1.18 | 0.94 | |

The ranges of CPU are apart only for `full-links`, `small-blocks` and the busiest thread. `sixteen` takes as much in all as before, so its gain is work that left that thread. Loopback at 100 kB was not run.

| most memory of a node, MB | `brief-storm` | `full-links` | `tidewater` | `small-blocks` | `sixteen` | twelve |
|---|---|---|---|---|---|---|
| 9ef0a9f2 | 46, 46, 46 | 138, 137, 135 | 144, 143, 142 | 169, 159, 164 | 308, 322, 307 | 157, 160, 160 |
| 404eff6c | 53, 54, 53 | 156, 155, 154 | 160, 157, 158 | 182, 182, 180 | 332, 334, 336 | 172, 171, 171 |

## Beside the first version

Each build ran its own harness and its own two files, with `SEED` from 77421 to 77423. They differ in one way: **de26f9a is told each link's rate, and the release must measure it.**

    (echo 'warm_up_s = 24'; grep -v '^warm_up_s' scenarios/brief-storm.toml) > brief-storm.toml
    (echo 'warm_up_s = 30'; grep -v '^warm_up_s' scenarios/full-blocks.toml | sed 's/^count = 64/count = 32/') > full-blocks.toml
    run() { target/release/swell testnet $1.toml --blocks 4 --seed $SEED --port $2 --data /dev/shm --json; }
    run brief-storm 12000 & sleep 24; run full-blocks 13000; wait

So `full-blocks` started and warmed up during the storm's blocks. The host was quiet: in runs of 82 s, the cores waited 0.9, 0.4 and 3.9 s for de26f9a, and 1.0, 2.1 and 0.7 s for the release.

| | de26f9a | 404eff6c | medians | ratio |
|---|---|---|---|--:|
| `brief-storm`, 100 validators: p99, s | 2.172, 2.108, 2.154 | **2.023, 2.004, 2.007** | 2.154; **2.007** | 0.93 |
| p50, s | 2.024, 2.011, 2.032 | 1.988, 1.983, 1.982 | 2.024; 1.983 | 0.98 |
| pairs later than 2 s, of 276 | 231, 191, 250 | **83, 19, 4** | 231; 19 | 0.08 |
| CPU-ms a node and block | 166, 138, 168 | 194, 190, 178 | 166; 190 | 1.15 |
| memory, MB | 32, 32, 32 | 54, 53, 53 | 32; 53 | 1.68 |
| `full-blocks`, 32 validators and 16 MB: p99, s | 2.026, 1.892, 1.919 | 1.676, 1.703, 1.660 | 1.919; 1.676 | 0.87 |
| p50, s | 1.204, 1.744, 1.431 | 1.130, 1.618, 1.253 | 1.431; 1.253 | 0.88 |
| pairs later than 2 s, of 124 | 14, 0, 0 | 0, 0, 0 | | |
| CPU-ms a node and block | 469, 404, 450 | 318, 281, 266 | 450; 281 | 0.63 |
| memory, MB | 139, 103, 136 | 158, 152, 157 | 136; 157 | 1.15 |
| all CPU of a run, with warm-ups and harness, s | 175, 157, 178 | 261, 246, 246 | 175; 246 | 1.41 |

The links' floors are 1.60 and 1.28 s. CPU for a block is the summary's figure here, so it does not compare with `cost.py`'s above.

**The first block sets each p99 of de26f9a.** Its later blocks took 2.02 to 2.08 s in the storm, against the release's 1.99 to 2.10, and 1.63 to 1.81 s in `full-blocks`, against 1.54 to 1.66.
It saturated the machine in all three runs of `full-blocks`, and the release in none. A whole run costs the release 41% more CPU; we did not trace where.
