# N-seat2: keys of `swell init` that were copied began no chain

**Found by** a tester. It came with the mend of [N-sign6](bug-N-sign6-a-used-key-passed-for-new.md).

**How it showed.** The folders were copied before any start. With told slots, and three of four behind NAT or two down, the first proposer never signed.

**Cause.** `key.unused` counted only in the folder that it was written in.

**Fix.** That is undone: it stopped plain use for the sake of a rare case.

**Test.** `half_of_a_new_network_begins_though_its_folders_have_been_copied`, in `cli/chain.rs`.

**Cost.** N-sign6 is open in full.
