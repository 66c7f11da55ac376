# N-sync3: peers' stand-ins cost a restarted node a turn

**How it showed.** Two of four real validators had just fetched a supplied block. Another restarted with its disk and said that it was ready, and its publish for the next slot got `catching_up`.

**The cause.** The fix for W2. A peer with a stand-in of a live slot, and no signed header for its root, did not vouch, since it might have had that header before a restart, or signed a receipt without it.

**The fix.** Both reasons are gone. The headers that are kept aside are now on disk, in the file `aside`, which is synced before the next save. And a peer gets no receipt under a stand-in unless that block's header
is among them (since [N-ready2](bug-N-ready2-a-signer-forgot-the-header.md), none at all). So a stand-in with none aside hides nothing, and its holder vouches as any peer does that never saw the block. It is unsure as before only if the file is lost, or is from a build that had none.

**Other instances.** A peer whose custody was unread at its start answered as if it had none, and a wiped node signed again on its word. It is now unsure until it has read it. An unsure peer is asked again.
A header whose signer was in no set that the peer knew yet was dropped, and is now kept while its stand-in is.

**Tests.** In `swarm/tests/readiness.rs`, from `peers_that_have_just_fetched…` to `a_peer_signs_no_receipt…`; `storage/aside.rs`; and `a_peer_whose_custody_is_unread…` in `nodes/unread.rs`.

**The cost.** One more small file, and its sync when a recent header is set aside or grows old. A header that comes after its stand-in is written within 250 ms, and a crash in that time loses it.

**What was not done.** Telling the asker the roots does not help: it cannot know that its disk is not an old one. Nor is a node unready while it withholds a slot, which now takes over a third of the stake
out of reach or with damaged disks: a chain that waits for readiness before it tells the next slot would never go on.

**A second reader** found that a stand-in was saved even if `aside` could be neither written nor deleted, so that a restart took the old list for whole. Such a save now fails
(`no_stand_in_is_saved_beside_headers_that_a_restart_would_take_for_all`). At first it failed only if the old list could be read. A third reader got past that with a failed read,
and with a deletion that was not synced (`nor_if_those_headers_are_unread_…`). The cost: while the directory cannot be synced after that deletion, as with no descriptors, no stand-in is saved.
