# C206: an archive's feed stops for good at a block that it cannot mend

**Found by** the test of the late fixes. Release 0.2.0 does not have it.

**How it showed.** Eight pages of one archived block were damaged. A reader got the earlier blocks and then only `idle`, while the archive was ready.

**Cause.** An archive now says `unreadable` of a lost block for its whole term, where it said *expired*. The reader took that answer for a read that may yet succeed, and asked again for ever.

**Fix.** After 10 s of readiness it is a `lost` gap, if the whole disk has been read and has too few of the block's chunks. A read that fails still holds the reader up.

**Test.** `tests/run --bug C206`.

**Cost.** Each reader waits 10 s at such a block.
