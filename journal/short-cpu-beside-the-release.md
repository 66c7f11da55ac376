# Short CPU, beside the release

The changes against overload were each timed on a machine that compilers kept full. These runs put their sum, 83f14d47, beside 2fc3de4f on a machine that ran nothing else. [Performance](../docs/performance.md#short-cpu) has the figures.

## Method

Both are `--release` builds. They took turns, with seeds 94001 to 94003. In each turn the cases ran at once on separate cores, so they shared caches and hyperthreads. Nodes are those of `swell testnet`, which checks every block, and `taskset` gives and takes their cores.

| case | set-up |
|---|---|
| goodput | 16 validators on 3 cores, with four proposers every 200 ms. A run at 44 MB/s finds what the cores carry. The goodput is that of seconds 6 to 11, over the best three seconds of any run |
| recovery | four cores, and then one for 5 s |
| 136 validators | 160 kB every 333 ms on nine cores, and on two from second 4 to 12 |
| a starved node | one of twelve is stopped 93% of the time, at 20 MB/s |
| the verdict | `bench/rebuild/run.py --blocks 6`, with and without `--avx2`; each figure is a run's median |
| the highest load | `bench/peers/starved.py --systems swell` |

## What the table leaves out

- **In the release's first turn, the run at 44 MB/s collapsed to 4.6.** Its further loads were then no overload, so that turn has no share. The new build delivered 11.4, 19.9 and 17.5 MB/s there, and the release 3.8, 14.4 and 13.0.
- **Among 136, both builds refused a fifth to a quarter of the blocks.** The new one delivered all others, with a p99 of 5.6 to 6.8 s. The release left 17 to 39% of the pairs undelivered.
- With 100 kB, the release had 31, 10 and 100% late, and the new build none. On the busy machine, [it missed in some runs](one-budget-for-repair.md#what-stands-in-the-way).

## What stands in the way

| miss | what we know |
|---|---|
| goodput at 1.3 times | It is lower than at twice, where refusals begin sooner. New blocks' seeds and copies pass old blocks' relays, so work comes [in waves](the-queue-at-the-sender.md#what-remains). No rule yet counts the blocks that a node has begun |
| one recovery of 8 s | In that turn the release was late even before the shortage, so the cores may have had no room to catch up |
| a starved node's 2.9 s | Providers retire a block after 4 s, and the node must then ask by name. Keeping blocks for it gave 1.5 to 2.1 s, and [doubled the load of healthy nodes](the-queue-at-the-sender.md) |
| twice the best rival | The work on the bytes alone [allows 10 MB/s](starved-cores.md#where-the-time-goes), which the best rival nearly has, without storing or serving |
