# N-sign6: a used key passed for new, and signed a slot again (narrowed)

**Found by** reading the code of [N-tool12](bug-N-tool12-a-key-stayed-new.md), and shown on real nodes.

**How it showed.** A validator ran with its key and `key.unused` in a read-only folder, as under the shipped unit, and had slot 1 certified. It was started on an empty directory with that folder writable.
Only a peer that had missed the block answered, and it signed another for slot 1. With the folder always writable it refused.

**Cause.** Any `key.unused` that could be deleted was proof that no node had run with the key. One from a backup passed too.

**Fix.** The file names the folder that `swell init` wrote it in, by inode and time of birth, and counts in no other.

**Test.** `nor_does_it_if_its_keys_have_been_copied_with_their_marks`, in `cli/chain.rs`.

**Cost.** A key that is copied before its first start, or was made by an earlier release, begins as one from `swell join` does: with told slots, once two thirds are up.

**What is left.** The folder of `swell init` itself may be the read-only one, with the data elsewhere. Such a run can write nothing that outlasts its data, so the later start sees just what a first one sees.
To refuse that run, or its signatures, would stop a sound network that is installed read-only. Never to trust the mark would keep half of a new one from beginning, which is promised. The run warns. Test: `known_issue_n_sign6_…`.
