# N-desk6: clients that read blocks kept a refill from ending

**Who found it.** A tester.

**How it showed.** While three clients got retained blocks at an emptied node, it fetched at most one of 14 certified blocks in two minutes, and was not ready.

**The cause** was that of [N-desk2](bug-N-desk2-clients-make-a-refill-give-up.md): each read took a fetch's place, and doubled its wait. Many held these blocks, so they were not given up.

**The fix** is the same: no read takes a fetch's place. The node is now ready after 41 s, as it is with no clients (real).

**Test.** `a_read_waits_for_the_one_before_it_…`, in `transfers/memory/tests.rs`.
