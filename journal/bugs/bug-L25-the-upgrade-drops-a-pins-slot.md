# L25: the upgrade dropped a pin's slot

**Who found it.** The test of the operator's procedures.

**How it showed.** A block was supplied to 02005d91 in slot 300. After the upgrade the chain replayed from slot 150, and the block went in slot 316.

**Cause.** The migration gave the pin no slot, and wrote that the chain had reached slot 0.

**Fix.** A pin stores the earliest slot that it may get, which is its stand-in's. The last slot told counts as reached, and so do the slots of stored headers and pins.

**Tests.** `a_directory_migrates_whole_…`, `a_pin_keeps_its_slot_though_the_record_of_the_highest_slot_is_old`.

**Cost.** [Disk format 5](../disk-format-5.md).
