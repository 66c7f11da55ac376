# Custody on disk

## The problem

A receipt may be signed only after a sync, and the proposer waits for receipts. Every validator saves
its lane of a block at about the same moment, and in a testnet 1,000 of them share one disk. The data
is written once, in bursts of 0.1 to 3 MB, and expires in order. It also checks itself against the
root, so it needs no checksums of ours.

## How to make a save durable

Real: ext4 on a virtual disk, in a 32-core machine that was compiling too (load 7 to 11). All processes
save at one instant. Milliseconds for one save, p50 / p99, from
`bench/experiments/custody-sync/bench.py DIRECTORY PROCESSES SAVE_KB ROUNDS`:

| | 1 x 1 MiB | 1,000 x 128 KiB | 1,000 x 1 MiB |
|---|---|---|---|
| **append to a log, `fdatasync`** | 1.4 / 1.8 | 73 / 87 | 433 / 603 |
| the same, after `fallocate` | 1.5 / 5.7 | 73 / 88 | |
| overwrite a recycled file | 1.3 / 2.2 | 77 / 87 | |
| a file for each save, and sync the directory | 2.2 / 7.8 | 121 / 147 | 455 / 492 |
| write, sync, rename, sync the directory | 2.7 / 3.4 | 151 / 263 | |

We chose the plain log. We expected preallocation or recycling to win, since they spare the file
system's journal; they did not, and recycling would have needed old batches told from new ones. A
file for each save is simpler still, and as good when the disk's bandwidth is the limit, but is 1.7
times slower for the small saves of a 1,000-process testnet. We did not try an embedded database: we
need no transactions or ordering, and would still have had to show what a flipped bit in its index
costs.

The single-process column is noisy: an earlier run gave 3.1 ms for appending and 1.1 for a file each.
That run also showed 1.3 ms at 1,000 processes, which was wrong. Its barrier woke the processes one by
one, so they never met at the disk.

An unsynced archive file does slow the sync beside it, a little: with 100 processes that have each
just written 16 MiB, appending 1 MiB took 57 / 80 ms against 46 / 50. Alone it was 1.5 against 1.4. That
run was too short to meet the kernel's write-back, so a large testnet on one disk should keep no whole
blocks.

## The store as built

This was when a node kept only its lane, beside an archive. [Certificates](certificates.md) has the
figures for whole blocks.

Real, with 100 slots of 3.2 MB (a tenth of a 16 MB block's chunks), from
`cargo run --release -p swell-store --example measure DIRECTORY`:

| | |
|---|---|
| save, median | 2.8 ms |
| load and check a block's custody | 4.1 ms |
| one chunk with its proof | 0.03 ms |
| reserve a slot in the guard | 0.4 ms |
| open | 244 ms; 395 ms with the files out of the page cache |
| bytes on disk for each byte of chunk | 1.06 |

Half of that 6% is the second copy of each proof. It is what makes a flipped bit cost one chunk and
not a group of 32.

Opening took 44 and 75 ms when it checked only each segment's last batch. But a receipt covers all of a
block's custody, so a restarted node could sign afresh for a chunk that had rotted, and would never
restore it. It now checks the newest 128 MiB too, which is everything at 1,000 validators. That row was
measured later than the others, while the disk was busy: in that run a save took 11 ms and a
reservation 8.

## After a failed sync

Retrying the sync is known to be wrong: Linux reports the error once and marks the pages clean.
Stopping until a restart is safe only in appearance, since the restart reads those same pages from the
cache. So the store cuts the batch off, leaves that file for good, and tries each later save in a new
one. A sync of a file whose every page has just been written owes nothing to the earlier failure, so
there is no timer and nothing for an operator to reset.

## The signing guard

Syncing the root before signing it would put a sync between encoding and the first packet: under
1 ms on a quiet disk, and up to 600 ms on the busy one above. Reserving the slot needs no root, so it
runs beside the encoding. The price is that a node which loses power just after publishing may not be
able to publish the same block again.

The first version wrote both copies of the reservations and synced once. The test that cuts the power
after every change found 4 cases in which one cut tore both, and the node then signed slot 30 twice.
It now syncs them in turn, the damaged one first, and the same test passes unchanged.

## Testing a sync

`kill -9` leaves the page cache alone, so it passes with no syncs at all. The lab's `FaultyDisk` keeps
unsynced pages and names in the process, which makes killing it a power cut. With every sync reported
at once and done one sync late, the power test finds both lost chunks and second signatures.

## A slow disk

The queue of saves was bounded at 512 jobs, and each job kept a whole encoded block alive. With `fdatasync` slowed
to 2 or 10 s and a block of 8 MB every second, a node held 1,123 or 1,930 MB after 120 blocks, still growing, and said
that it was ready (real). We had tested disks that fail, and none that only takes its time.

- **Refusing saves in the node** would have been five lines. But a refusal looks like a failure, so the protocol backs off, and
  goes on fetching custody that the disk cannot take. The simulator would not run that code either.
- **Bounding the bytes in `custody`** was chosen. A block simply waits, as it does for a full disk. The same runs now
  level off at 330 to 340 MB, against 120 MB on the other nodes, and the node is not ready (real).

The sign of a slow disk is a queue that has not been empty for 5 s. The age of the oldest save would miss a disk that
keeps a short queue moving while most blocks are skipped.

The queue of rebuilds had the same flaw. It relied on the protocol's bound on memory, but a live block may push out one that
waits for its rebuild. Such a rebuild is now dropped. The node's other queues hold nothing large, or are bounded in bytes.
