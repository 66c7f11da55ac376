# M7: after a joint wipe, news of a lone holder's block took 15 s to spread

**Found by** the scenario `M7-a-lone-asker-among-leeches.toml`.

**How it showed.** Of 135 validators, 44 are hostile, and all but one have their disks emptied at once. Three ready nodes called the header *missing* 13 to 16 s after that one was back.

**Cause.** After its round, a node learns of old headers only by asking one peer in 1.5 s. In the trace of one of the three, eleven peers in a row listed nothing. Meanwhile several peers in each second asked for its own list, and from the first second on their questions showed a block in that slot.

**Fix.** A question ends its ranges at slots in which the asker has a block. If such a slot is retained and from before this process, and the node has heard nothing of it, it reads the asker's list at once. No run without such a slot has a further packet.

**Test.** That scenario no longer breaks Q4, and `a_question_that_shows_a_block_from_before_the_start_…`. It still breaks P2c, for [the leeches](bug-M7-single-chunks-starve-old-blocks.md).

**Cost.** A liar can have its own list read once in 1.5 s.

**What is left.** Until the news has come, an emptied node cannot tell an absent holder from no block, which [custody assumes](../../docs/guarantees.md#what-custody-assumes).
