# N-jumps11: a start that could not list its directory took no set for deleted

**How it showed.** By script. An earlier build had deleted a set, and the first start of this one could not list the directory. Told a slot of that set, it signed by the builder's last, and so did the next start.

**Cause.** The slot before which [sets may have gone unmarked](bug-N-custody34-a-start-before-its-sets.md) was taken for 0, and written to `slots`.

**Fix.** It stays unknown, on the disk too, until the directory has been listed, and the guard read or a later block found. The node keeps trying, and signs nothing meanwhile.

**Test.** `sets_that_an_earlier_build_deleted_are_a_gap_though_…` in `crates/node/tests/nodes/unread.rs`.

**Cost.** None to speak of: a node whose sets or guard are unread could not sign anyway.

**What is left.** If `702784d` is run again after this build, it leaves `slots` alone, and deletes sets unmarked. The next start finds blocks beyond the record, leaves them out, and so heeds a slot of those sets.
To doubt the sets then too would cost its turns to a node that has undone a false jump, and has been given its first set early. Delete `slots` when going back to that build. Test: `known_issue_n_custody34_nor_…`, which is expected to fail.
