# L18: a supply was confirmed after the directory had gone

**Who found it.** Two testers.

**How it showed.** On a chain that stood still, the directory was deleted. A supply of a block that had been in it gave 200 and wrote nothing. Once, supplies were also confirmed in a new directory beneath a volume that was away, and were hidden when it came back.

**The cause.** The supply relied on the index, and the directory was inspected only when a slot began. A directory that was not found was always made again.

**The fix.** A supply first checks that every file is at its path ([L17](bug-L17-a-replaced-directory-is-acknowledged.md)), and then writes what is lacking.
The store remembers the mount point of its directory (`store/src/volume.rs`). While nothing is mounted there it makes nothing, its saves fail, and its custody counts as unread.

**Tests.** `a_supply_into_a_deleted_directory_writes_the_whole_block`, `a_save_or_a_supply_notices_a_restore_by_itself` and `nothing_is_made_beneath_a_volume_that_is_away`.

**What it cost.** An operator who takes a volume away for good must mount another there, or restart the node. A node that *starts* while its volume is away cannot know that, so its service should require the mount.
