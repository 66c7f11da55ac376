# N-sign6: a used key can pass for new, and sign a slot again

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Found by** reading the code of [N-tool12](bug-N-tool12-a-key-stayed-new.md), and shown on real nodes.

**How it showed.** A validator ran with its key and `key.unused` in a read-only folder, as under the shipped unit, and had slot 1 certified. It was started on an empty directory with that folder writable.
Only a peer that had missed the block answered, and it signed another for slot 1. With the folder always writable it refused.

**Cause.** A `key.unused` that can be deleted is taken as proof that no node has run with the key. One from a backup passes too.

**Tried, and undone.** The file named the folder that `swell init` wrote it in, and counted in no other. That mended the case above, but keys that were copied to their machines [no longer began a chain](bug-N-seat2-copied-keys-began-no-chain.md).

**Why nothing else helps.** The first run can write nothing that outlasts its data, so the later start sees just what a first one sees, and that is promised to sign with one answer.
To refuse the first run, or its signatures, would stop a sound network that is installed read-only. It warns.

**Test.** `known_issue_n_sign6_…`, in `cli/chain.rs`.
