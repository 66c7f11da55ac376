# L4: custody is listed under a later slot

**How it showed.** The same bytes were published in slots 10 and 100, with new lanes in between. Eight of nine nodes listed 570 chunks for slot 100, and at slot 115 had lost 141 or 144 of them.
A node whose disk was full at slot 100 lost all 570.

**The cause.** `/custody` gave the latest header's slot, and the chunks of every slot.

**The fix.** It gives the latest slot for which all that it lists was saved. A save under a second slot includes what the first has, so that is the later slot as soon as the disk has taken it.
The node with the full disk says slot 10.

**Test.** `custody_is_listed_under_a_slot_that_all_of_it_was_saved_for`.

**What it cost.** A block that is published again after the lanes have changed is saved with both lanes.

**Not taken.** Listing only the later slot's chunks would let any proposer take acknowledged chunks off the list, by signing the root again and sending little. Keeping a root's
older saves for its latest slot would let it keep whole old segments on the disk.

**A second reader** read the listing against stand-ins, unsynced files and expired twins, and ran both cases again on real processes. It held.
