# Disk format 4: claims in the manifests, and a migration that copies nothing

## The problem

Format 3 kept chunks under a header, and indexed them by slot and root. A block with no slot needed an invented header, a block published
twice was stored twice, and the store had to understand expiry: it had spared blocks, kept ranges of slots, and a record of jumps. Five files
(`aside`, `refilled`, `slots`, `ages`, `N.next`) existed to say what the manifests could not. Each save had a sync of its own.

## What was decided

A manifest has a commitment, chunks and claims. The store treats a claim as opaque bytes with a key, and drops a root with its last claim.

**Ages.** Three ways were weighed.

| way | fault |
|---|---|
| an age for each segment, as before | a claim is as young as its segment's last save, a copied claim loses its age, and a segment's number must never be used again |
| one clock for the disk | after one start that cannot read the clock, or a backup copied over a younger directory, stamps and readings come from different clocks, and a claim can seem older than it is |
| one clock for each process, kept going by later ones | 17 bytes at most for each claim and for each restart. Chosen |

A stamp is taken when the save is submitted, but a promise begins at the sync. So a clock's stored reading leaves out its longest wait for a sync.

**Space.** Format 3 wrote long-lived blocks to segments of their own. That cannot work for a root that is claimed again in every slot, such as
an idle chain's empty block: nobody knows at its first save that it will last. Copying every segment that is half dead would copy half of all
data, since each segment passes through that state as it expires. So a sparse segment is copied only once a later one is sparse too, or when it has
no live claim of its own. In `space.rs`, 400 slots of blocks of mixed sizes cause no copy, and a 4 MB neighbour of an empty block is gone within 20 slots of its expiry.

**One sync.** All saves that wait share a sync, so any of them may be torn. Each manifest therefore says how far its segment was synced, and a start checks all batches beyond the highest such offset.

**Migration.** Rewriting each segment and deleting the old one needs up to 256 MiB free, and reads and writes the whole directory (1.8 GB for 100 blocks of 16 MB)
while every validator is down. It must also do something about a segment that cannot be read just then. Instead the batch kept its layout, and an old manifest is
translated when it is read. That needs three pages, works on a full disk, and covers an old backup that is restored later. Its cost is that the parser of old manifests stays, in `migration.rs`.

## What went wrong on the way

- The first port reported unreadable chunks simply as lost, and a get then said *missing* of a block that was on the disk. Three old tests caught it. The news now tells the two apart.
- Ages were first matched to old segments by length. `1192605` wrote only checksums, so its directories would have begun a whole retention again, and taken twice the disk. The migration now computes those checksums.
- The driver first passed its own time to `may_publish`. An engine that is wrapped in a slower clock took that for a pause of the process, and refused to sign. The driver now polls the engine, and uses the engine's time.

## What is left

- `702784d` kept no ages, so its blocks get one more retention, and the disk can hold twice the usual for that long.
- The guard of `702784d` has three pages. On a disk that is full at the upgrade it cannot grow, so the node signs nothing until there is room.
- While a segment is unreadable, no older one is deleted, since it may hold a claim on their chunks.
