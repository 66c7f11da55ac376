# N-ops14: peers that had lost a header vouched once they had caught up

**Found by** a tester.

**How it showed.** Three nodes that were behind fetched a block under a stand-in, and each had `aside` damaged at a restart. Once caught up they vouched for its wiped proposer, which signed the slot again.

**Cause.** They knew that they had lost headers, but dated those by the stand-in's slot, which is a guess. It was 4, and the header's was 20.

**Fix.** Such a header is also in its signer's trace ([W16](bug-W16-a-warning-named-no-slots.md)), which is in other files. The traces now go to the disk at once for it, ahead of the block. So the peers show the header itself, and need not date it.

**Test.** `a_header_behind_a_stand_in_is_in_the_traces_on_disk_before_its_block_comes`, in `swarm/tests/signing.rs`.

**Cost.** One more sync for each of the first 16 such headers, and then one a second. **What is left.** With both `aside` and the traces lost, the doubt still goes by the stand-in's slot.
