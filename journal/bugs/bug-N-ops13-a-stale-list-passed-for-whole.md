# N-ops13: after going back a release, peers vouched for a slot that was signed

**Found by** a tester.

**How it showed.** Three nodes went back to `702784d`, fetched a block under a stand-in there, and were upgraded again. They vouched for its wiped proposer, which signed the slot again.

**Cause.** That release leaves `aside` alone, so it was intact, and was taken to cover every stand-in.

**Fix.** An earlier release makes segments without moving the `.next` mark. A start that finds such a segment, and a stand-in that was fetched, takes the list for lost. The node is then unsure.

**Test.** `a_list_is_out_of_date_once_an_earlier_release_has_fetched_a_block`, in the lab's `storage/aside.rs`.

**What is left.** A directory that went from `1192605` to `702784d` has no mark. Delete its `aside` before the upgrade ([N-keep13](bug-N-keep13-an-upgrade-cannot-tell-which-set-was-used.md)).
