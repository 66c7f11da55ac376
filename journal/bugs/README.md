# Bug reports

Each file says how a bug showed, its cause, the fix, its test and what the fix cost. Most describe code that has since been replaced.
[The known issues](../../docs/known-issues.md) list what is open today.

## Lost data

- [L1: reads that failed at a start deleted custody](bug-L1-failed-reads-delete-custody.md)
- [L2: custody under a stand-in goes early](bug-L2-custody-under-a-stand-in-goes-early.md)
- [L3: `supply` saves nothing](bug-L3-supply-saves-nothing.md)
- [L4: custody is listed under a later slot](bug-L4-custody-is-listed-under-a-later-slot.md)
- [L5: a validator set that had been confirmed was gone after a restart](bug-L5-confirmed-validator-sets-are-lost.md)
- [L6: a new key was never synced](bug-L6-the-key-is-never-synced.md)
- [L7: a node signed for chunks that it had failed to sync at its start](bug-L7-signs-after-a-failed-sync.md)
- [L8: a fast chain shortens custody](bug-L8-a-fast-chain-shortens-custody.md)
- [L9: the CometBFT example finalised a payload that was about to expire](bug-L9-a-payload-about-to-expire.md)
- [L10: the Simplex example could lose a finalised block](bug-L10-votes-before-the-save.md)
- [L11: a wrong clock deletes custody](bug-L11-a-wrong-clock-deletes-custody.md)

## Wrong answers

- [W1: a node certified by the stakes of an old set](bug-W1-certificate-by-an-old-set.md)
- [W2, the guard's part: a guard that could not be read was taken for a lost one](bug-W2-an-unread-guard-is-overwritten.md)
- [W2: a node signed two roots for a slot, after it lost its disk](bug-W2-signing-twice-after-a-lost-disk.md)
- [W3: a fresh block was called expired, on a few peers' word](bug-W3-expired-on-a-few-peers-word.md)
- [W4: a later twin hid a block from a node that was behind](bug-W4-a-later-twin-hides-a-block.md)
- [W5: a node said missing before it had caught up](bug-W5-missing-before-catching-up.md)
- [W6: after passing read errors, intact custody was never served again](bug-W6-unread-custody-is-never-served-again.md)
- [W7: `swell get > FILE` exits with 0 and a truncated block](bug-W7-get-exits-0-with-a-truncated-block.md)
- [W8: no certificate, although every peer held the block](bug-W8-no-certificate-from-late-peers.md)
- [W9: with a full disk, a verdict went back to missing](bug-W9-verdicts-go-back-to-missing.md)
- [W10: a stand-in hid a verdict, and kept a block from going live](bug-W10-a-stand-in-hides-a-verdict.md)

## Crashes, hangs and security holes

- [C1: whoever listens at a roster address freezes every node that dials it](bug-C1-a-long-retry-token-freezes-diallers.md)
- [C2: one validator aborts all the others by using up their aliases](bug-C2-aliases-run-out.md)
- [C3: seventeen validator sets kept a node from starting](bug-C3-seventeen-sets-stop-the-start.md)
- [C4: keys that keep to their rate limit fill the network thread with signature checks](bug-C4-signature-checks-fill-the-network-thread.md)
- [C5: slow zstd, and short items, hold the cache's lock for seconds](bug-C5-slow-zstd-and-short-items-hold-the-cache.md)
- [C6: one bad sector ended publishing, and one bad inode stopped the start](bug-C6-one-bad-sector-or-inode.md)
- [C7: the room for supplied blocks did not return, and one key could use it up](bug-C7-room-for-supplied-blocks.md)
- [C8: one header without data kept every chain from being asked for an old block](bug-C8-a-header-stops-supplies.md)
- [C9: answers to Sync, and old evidence, clogged links](bug-C9-answers-that-clog-links.md)
- [C10: a link keeps the rights that it had at its handshake](bug-C10-links-outlive-the-roster.md)
- [C11: padded datagrams and withheld acknowledgements pin memory](bug-C11-peers-pin-memory.md)
- [C12: clients without the token starve the API](bug-C12-strangers-starve-the-api.md)
- [C13: a key or token that is given as a config or a roster is printed](bug-C13-a-secret-given-as-a-config-is-printed.md)
- [C14: a stalled reader of the log freezes the node](bug-C14-a-stalled-log-freezes-the-node.md)
- [C15: forged second packets, keys of small order, and port 0](bug-C15-forged-packets-weak-keys-and-port-0.md)
- [C16: answers that a peer provokes go ahead of a live block](bug-C16-provoked-answers-starve-live-blocks.md)
- [C17: a full catalog refuses every new header](bug-C17-a-full-catalog-halts-the-chain.md)

## Blocks that stayed missing

- [M1: with over 64 links, everybody forgets a block's only holder](bug-M1-the-only-holder-is-forgotten.md)
- [M2: a root that one node has is not found](bug-M2-a-root-at-one-node-is-not-found.md)
- [M3: a low estimate of a link sticks](bug-M3-a-low-estimate-sticks.md)
- [M4: a restarted proposer withholds its block](bug-M4-a-restarted-proposer-holds-its-block.md)
- [M4: SIGTERM drops the block of a proposer with two thirds of the stake](bug-M4-sigterm-drops-a-large-proposers-block.md)
- [M5: a decoy holds up a certified block](bug-M5-a-decoy-holds-up-a-block.md)
- [M6: liars take turns at claiming a block](bug-M6-liars-take-turns-at-a-claim.md)
- [M7: requests for single chunks starve old blocks](bug-M7-single-chunks-starve-old-blocks.md)
- [M8: one dripping upstream starves a follower](bug-M8-a-dripping-upstream-starves-a-follower.md)
- [M9: earlier rounds never return to custody, and a full disk fetches in vain](bug-M9-custody-is-not-restored-or-is-fetched-in-vain.md)

## The deadline and the cap

- [T1: the allowance is spent before the block is out](bug-T1-the-allowance-is-spent-too-soon.md)
- [T2: confirmed items must travel again, on a spent cap](bug-T2-confirmed-items-travel-again.md)
- [T3: an empty cache waits out a ration, and a refused recipe throttles its block](bug-T3-rations-and-refused-recipes.md)
- [T4: the proposer's cap is passed](bug-T4-the-cap-is-passed.md)
- [T5: the cap ended after 6 s, and was wider under 2 MB](bug-T5-the-cap-ended-after-6-s.md)
- [T6: colluders pass the promised 2.8 s](bug-T6-liars-slow-the-proposer.md)
- [T7: honest networks pass 2 s](bug-T7-honest-networks-pass-2-s.md)
- [T8: liars that share a lane spend the allowance](bug-T8-liars-that-share-a-lane.md)

## Tests that misled

- [X1: tests asserted that a recipe wins a race](bug-X1-tests-that-race-a-recipe.md)
- [X2: three simulated tests depended on their seed](bug-X2-tests-that-depend-on-their-seed.md)
- [X3: nothing ran most of the scenarios](bug-X3-scenarios-that-nothing-ran.md)
- [X4: a new proposer behind TCP's queue signs late](bug-X4-a-new-proposer-behind-tcp.md)
- [X4: the checker blamed honest nodes, and the guard's syncs were free](bug-X4-errors-of-the-checker.md)
- [X5: the search fails some seeds, and cannot see some bugs](bug-X5-what-the-search-misses.md)

## Where the documents promised less than the brief

- [R4: a lying third takes a block past 2 s](bug-R4-a-lying-third.md)
- [R5: a sample that is half liars](bug-R5-a-sample-of-liars.md)
- [R6: a fetch by name takes over 2 s](bug-R6-a-fetch-by-name.md)
- [R7: blocks that overlap](bug-R7-blocks-that-overlap.md)
- [R8: a proposer that has just started](bug-R8-a-proposer-that-has-just-started.md)
- [R9: bulk TCP, NAT and a starved CPU](bug-R9-tcp-nat-and-a-starved-cpu.md)
- [R12: floods and busy uplinks](bug-R12-floods-and-busy-uplinks.md)

## Found while mending those

- [N-audit0: two trials of the conformance suite were out of date](bug-N-audit0-two-conformance-trials-were-out-of-date.md)
- [N-audit1: the event `missing` for a block that was on an unread disk](bug-N-audit1-a-missing-event-while-the-disk-is-unread.md)
- [N-audit2: tiny supplied blocks kept whole segments](bug-N-audit2-supplied-blocks-pin-segments.md)
- [N-audit3: the disk held more than the promised 117 slots](bug-N-audit3-the-disk-passed-117-slots.md)
- [N-audit4: a node that alone had another's block passed the cap](bug-N-audit4-a-lone-entry-passed-the-cap.md)
- [N-audit5: a failed read of `aside` was taken for its loss](bug-N-audit5-an-unread-aside-was-never-read-again.md)
- [N-audit6: the event `missing` for a block whose chunks were unread](bug-N-audit6-a-missing-event-for-unread-chunks.md)
- [N-audit7: a block that was saved in 16 parts never took its proposer's header](bug-N-audit7-no-room-for-the-proposers-header.md)
- [N-audit9: slow links among eight starve a lane](bug-N-audit9-slow-links-starve-a-lane.md)
- [N-audit11: questions about unfinished blocks used up a link](bug-N-audit11-questions-use-up-a-link.md)
- [N-audit12: a block that was supplied just after a late fetch was left out of `/custody`](bug-N-audit12-a-supplied-block-is-not-listed.md)
- [N-bounds1: every table, queue and loop that a peer can feed](bug-N-bounds1-what-a-peer-can-feed.md)
- [N-bounds2: true headers that liars have saved up are checked all at once](bug-N-bounds2-saved-up-headers.md)
- [N-bounds3: headers with no block behind them delayed the refill of older custody](bug-N-bounds3-junk-gaps.md)
- [N-bounds4: cheap messages have no limit over all peers](bug-N-bounds4-cheap-messages-have-no-total.md)
- [N-bounds5: a record that has expired, and is not yet deleted, hides its block](bug-N-bounds5-an-expired-record-hides-its-block.md)
- [N-bounds6: two messages walk all the records](bug-N-bounds6-loops-over-all-records.md)
- [N-bounds7: in a flood of messages, a node that catches up makes live blocks late](bug-N-bounds7-a-flood-holds-up-a-node-that-catches-up.md)
- [N-bounds8: with few descriptors, a slow flood of half-written requests keeps the chain from connecting](bug-N-bounds8-a-small-lobby-stays-behind.md)
- [N-bounds9: three tables have grown](bug-N-bounds9-three-tables-have-grown.md)
- [N-cap1: four ways round the proposer's cap](bug-N-cap1-ways-round-the-cap.md)
- [N-cap2: referrals could spend a capped proposer's overhead](bug-N-cap2-referrals-spend-the-overhead.md)
- [N-conf1: a connection that showed the token only to a probe stayed a stranger](bug-N-conf1-the-token-on-a-probe-did-not-count.md)
- [N-conf2: checks 2a and 2i of the conformance suite timed its own client](bug-N-conf2-the-suite-timed-its-own-client.md)
- [N-conf3: followers of a proposer that repeats a block wait for many slots](bug-N-conf3-followers-of-a-repeated-block.md)
- [N-conf4: a root that is repeated in short slots has several allowances at once](bug-N-conf4-overlapping-allowances.md)
- [N-custody1: one failed save left a node unready for 29 s](bug-N-custody1-one-failed-save-leaves-a-node-unready.md)
- [N-custody2: beyond its room, a replay's small blocks waited as long as the largest](bug-N-custody2-a-long-replay-waits-too-long.md)
- [N-custody3: a jump of the slot dropped an available block that waited for a slow disk](bug-N-custody3-a-jump-drops-a-block-that-waits-for-the-disk.md)
- [N-custody4: a block with two slots was answered while its verdict was withheld](bug-N-custody4-a-twin-gives-a-withheld-verdict.md)
- [N-custody5: after a jump of the slot, no file was deleted for a retention's time](bug-N-custody5-a-jump-keeps-all-later-files.md)
- [N-custody6: a follower raised `missing` as soon as an upstream went](bug-N-custody6-a-follower-says-missing-at-once.md)
- [N-custody7: blocks that were supplied in a false future kept their room](bug-N-custody7-a-false-future-keeps-the-room.md)
- [N-custody8: a deletion that waited for the disk took what a later jump had passed](bug-N-custody8-a-waiting-deletion-outruns-a-jump.md)
- [N-custody9: a supplied block's wait for the disk was taken from its lease](bug-N-custody9-a-wait-for-the-disk-ages-a-supply.md)
- [N-custody10: a set that was given after a false jump deleted those that a restart needs](bug-N-custody10-a-jump-loses-validator-sets.md)
- [N-custody11: a start in a false slot deleted what a jump keeps](bug-N-custody11-a-start-in-a-false-slot.md)
- [N-custody12: a supplied block that was read late lost its lease](bug-N-custody12-a-late-read-loses-a-lease.md)
- [N-custody13: `shutdown` could return while the directory was still locked](bug-N-custody13-shutdown-leaves-the-lock.md)
- [N-custody14: with the default retention, a false jump deleted a slow chain's blocks](bug-N-custody14-a-jump-on-a-slow-chain.md)
- [N-custody15: one block of a false slot made a jump final](bug-N-custody15-a-block-of-a-false-slot.md)
- [N-custody16: a validator set that was unread in a false slot was erased](bug-N-custody16-an-unread-set-in-a-false-slot.md)
- [N-custody17: a false jump from a guessed slot did not keep the newest blocks](bug-N-custody17-a-jump-from-a-guess.md)
- [N-custody18: a set was confirmed without an earlier one that a false jump had expired](bug-N-custody18-a-jump-drops-an-unwritten-set.md)
- [N-custody19: a lease could begin at the time from before a pause](bug-N-custody19-a-lease-from-before-a-pause.md)
- [N-custody30: a restart did not undo a jump if only the false slot's block could be read](bug-N-custody30-a-false-block-beside-unread-ones.md)
- [N-custody31: nine false jumps were final](bug-N-custody31-many-jumps.md)
- [N-custody32: a jump was final if the only signed blocks were of false slots](bug-N-custody32-only-false-blocks.md)
- [N-custody33: a node that kept restarting deleted no validator set](bug-N-custody33-restarts-keep-every-set.md)
- [N-custody34: a start in a slot whose set was deleted goes by an earlier set](bug-N-custody34-a-start-before-its-sets.md)
- [N-custody35: a node that restarted after a long gap was not ready until it was told the slot](bug-N-custody35-not-ready-after-a-gap.md)
- [N-edge1: short packets decode to long sets, thousands at a time](bug-N-edge1-short-packets-decode-to-long-sets.md)
- [N-edge2: validators whose names are slow hold up every dial](bug-N-edge2-slow-names-hold-up-every-dial.md)
- [N-edge3: headers of blobs that never come push out others' finished blobs](bug-N-edge3-empty-headers-push-out-finished-blobs.md)
- [N-edge4: `ahead` sends nothing after a `publish` was cancelled](bug-N-edge4-ahead-sends-nothing-after-a-cancelled-publish.md)
- [N-edge5: a flood from many hosts shuts out diallers whose address is not in the roster](bug-N-edge5-a-flood-shuts-out-unlisted-diallers.md)
- [N-edge6: a change of address ends a busy link](bug-N-edge6-a-change-of-address-ends-a-busy-link.md)
- [N-edge7: a slot that a late epoch gives to another key keeps the first key's blobs](bug-N-edge7-a-late-epoch-leaves-another-keys-blobs.md)
- [N-fetch1: a new link renews an asker's quota](bug-N-fetch1-a-new-link-renews-the-quota.md)
- [N-fetch2: a low estimate of the downlink slows catching up](bug-N-fetch2-a-low-downlink-estimate-slows-catching-up.md)
- [N-fetch3: leeches throttle a block's last holder](bug-N-fetch3-leeches-throttle-a-holder.md)
- [N-fetch4: a rescue crawls over long round trips](bug-N-fetch4-a-rescue-over-long-round-trips.md)
- [N-fetch5: keys that keep dialling hide a block's holders](bug-N-fetch5-new-links-hide-holders.md)
- [N-fetch6: 64 false claims keep out the holders of parts](bug-N-fetch6-false-claims-fill-a-lookup.md)
- [N-fetch7: made-up roots keep a stranger's question from the chain](bug-N-fetch7-made-up-roots-hide-a-strangers.md)
- [N-fetch20: strangers never hear of a root](bug-N-fetch20-strangers-never-hear-of-a-root.md)
- [N-fetch21: a liar's block that ends just in time delays the next](bug-N-fetch21-a-timed-block-beside-overdue-ones.md)
- [N-fetch22: very slow downlinks take up to 1.9 floors](bug-N-fetch22-very-slow-downlinks.md)
- [N-fetch23: scattered parts stay apart if everybody asks](bug-N-fetch23-scattered-parts-stay-apart.md)
- [N-fetch24: a block waits behind blocks that lack a chunk](bug-N-fetch24-behind-hopeless-blocks.md)
- [N-jumps1: a chunk that had just been read was called missing](bug-N-jumps1-a-chunk-loses-its-header.md)
- [N-jumps2: a clock that stays ahead deleted the sets of the true slots](bug-N-jumps2-a-false-clock-deletes-sets.md)
- [N-jumps10: a node that began in a false slot dropped the proposers that it was told](bug-N-jumps10-a-name-before-the-right-slot.md)
- [N-jumps11: a start that could not list its directory took no set for deleted](bug-N-jumps11-an-unlisted-directory-leaves-no-gap.md)
- [N-jumps12: a record that could not be written shortened the time to undo the next jump](bug-N-jumps12-a-record-of-an-undone-jump.md)
- [N-jumps13: a new node that is given a false slot deletes the sets of the true ones](bug-N-jumps13-a-new-directory-in-a-false-slot.md)
- [N-jumps20: a node by the clock that keeps restarting deletes no validator set](bug-N-jumps20-restarts-by-the-clock-keep-every-set.md)
- [N-liars1: a liar that serves only some is noticed late](bug-N-liars1-a-liar-that-serves-some-is-noticed-late.md)
- [N-liars2: liars that turn as the recipe comes](bug-N-liars2-liars-that-turn-at-the-recipe.md)
- [N-liars3: juries double the links of a network that starts](bug-N-liars3-juries-double-the-links.md)
- [N-list1: a peer's late word kept expired blocks listed](bug-N-list1-a-late-word-keeps-a-block-listed.md)
- [N-lot1: the lot among entries made an honest block late](bug-N-lot1-the-lot-made-an-honest-block-late.md)
- [N-rates1: checking a disputed rate passed the budget for padding](bug-N-rates1-a-check-passes-the-budget-for-padding.md)
- [N-ready1: a rich node of a large network was not cleared to sign](bug-N-ready1-a-rich-node-was-not-cleared-to-sign.md)
- [N-ready2: a certificate's signer could forget the header, and then vouch](bug-N-ready2-a-signer-forgot-the-header.md)
- [N-ready3: a false jump emptied the headers that were set aside](bug-N-ready3-a-jump-empties-the-headers-set-aside.md)
- [N-ready4: a header that was set aside in a false slot never reached the disk](bug-N-ready4-a-header-in-a-false-slot.md)
- [N-ready5: a liar could end the doubt of a peer that had lost its headers](bug-N-ready5-a-liar-ends-a-doubt.md)
- [N-ready6: a peer that was behind left out a node's last headers, and vouched](bug-N-ready6-a-peer-that-is-behind.md)
- [N-ready7: a peer vouched with an answer that it had given in a false slot](bug-N-ready7-a-peer-that-had-been-ahead.md)
- [N-ready8: a peer that had been unsure vouched without telling what it had left out](bug-N-ready8-a-peer-that-had-been-unsure.md)
- [N-ready9: a node stayed vouched for by peers that had shared its false slot](bug-N-ready9-vouched-for-in-a-false-slot.md)
- [N-ready10: strangers' headers could make a peer unsure of everybody](bug-N-ready10-strangers-put-everybody-in-doubt.md)
- [N-ready11: a node whose clock was ahead could drop its own header unchecked](bug-N-ready11-an-own-header-that-seemed-old.md)
- [N-ready12: strangers' headers and a false jump can make a peer unsure of everybody](bug-N-ready12-strangers-notes-and-a-false-jump.md)
- [N-ready30: a file `aside` that was read late could be taken for lost at the next start](bug-N-ready30-a-mark-that-stays.md)
- [N-red1: a restarted proposer served its block as a scavenger](bug-N-red1-a-restarted-holder-yields-to-tcp.md)
- [N-rows1: liars end the seeds of a recipe](bug-N-rows1-liars-end-the-seeds-of-a-recipe.md)
- [N-seed1: a restarted proposer loses its turn while over a third of the stake is down](bug-N-seed1-a-new-proposer-with-a-third-away.md)
- [N-seed2: a follower falls behind if bulk TCP fills its only upstream's uplink](bug-N-seed2-a-followers-upstream-beside-tcp.md)
- [N-seed3: the lab drew a declared rate that no roster takes](bug-N-seed3-a-declared-rate-that-no-roster-takes.md)
- [N-seed4: a small block of tiny items passes its cap if nodes restart while they go ahead](bug-N-seed4-tiny-items-ahead-and-restarts.md)
- [N-seek1: a lone asker waits for its neighbours' custody](bug-N-seek1-a-lone-asker-waits-for-its-neighbours.md)
- [N-seek2: roots that nobody has took every question](bug-N-seek2-hopeless-roots-take-every-question.md)
- [N-standins1: a block that was supplied while it was arriving was called missing](bug-N-standins1-a-supplied-block-is-called-missing.md)
- [N-standins2: a follower went on asking under a slot that its upstream had dropped](bug-N-standins2-a-follower-asks-under-a-stale-slot.md)
- [N-standins3: a node whose disk was full served no block that its chain supplied](bug-N-standins3-a-full-disk-stops-supplies.md)
- [N-store1: a loan that ended took the record of acknowledged custody with it](bug-N-store1-a-loan-takes-custody-with-it.md)
- [N-store2: the same as N-custody12, found by reading](bug-N-store2-a-late-read-loses-a-lease.md)
- [N-store3: a stand-in hid a proposer's header that was on the disk](bug-N-store3-a-stand-in-hides-a-saved-header.md)
- [N-store4: a header that could not be read was called missing](bug-N-store4-an-unread-header-is-called-missing.md)
- [N-store5: a validator set could read back as another](bug-N-store5-a-set-reads-back-as-another.md)
- [N-store6: with slots under 30 ms, a second supply had less than its ten minutes](bug-N-store6-a-second-supply-with-very-short-slots.md)
- [N-store7: a call that was made as the node stopped could wait for ever](bug-N-store7-a-call-waits-for-ever-at-a-stop.md)
- [N-store8: a supply relied on a stand-in that the disk never got](bug-N-store8-a-supply-relies-on-an-unsaved-stand-in.md)
- [N-store9: a stand-in that was made again, and then read, was taken to hide nothing](bug-N-store9-a-stand-in-that-is-made-again.md)
- [N-store10: a block with 16 saves was refused its header and its lane for as long as it was kept](bug-N-store10-a-block-with-16-saves.md)
- [N-store11: a computed validator set between written ones could not be given again](bug-N-store11-a-computed-set-between-written-ones.md)
- [N-store12: a whole block with 16 saves in one slot could not be supplied again](bug-N-store12-a-whole-block-with-16-saves.md)
- [N-store20: a follower could have a lent block kept, in the chain's room](bug-N-store20-a-follower-has-a-loan-kept.md)
- [N-store21: searches for followers passed the peers' half of the room](bug-N-store21-searches-pass-the-peers-half.md)
- [N-store30: a block was taken for old while the file of its last save was unread](bug-N-store30-a-block-seems-older-than-its-last-save.md)
- [N-store31: a supply relied on a save that could not be synced](bug-N-store31-a-supply-relies-on-an-unsynced-save.md)
- [N-store32: a receipt rested on a proposer's header that could not be synced](bug-N-store32-a-receipt-rests-on-an-unsynced-header.md)
- [N-store33: a header was called missing while its slot's validator set was unread](bug-N-store33-a-header-of-an-unread-set.md)
- [N-store34: chunks that were never synced counted as held, if a failed read overtook one that had worked](bug-N-store34-a-loss-overtakes-a-read.md)
- [N-store35: a skipped validator set left no trace if its file could not be synced](bug-N-store35-a-skipped-set-leaves-no-trace.md)
- [N-store40: no block grew old across restarts while one file of custody was unread](bug-N-store40-nothing-grows-old-beside-an-unread-file.md)
- [N-sync1: one ignorant answer lifted a restarted proposer's cap](bug-N-sync1-waiting-lifted-the-restarts-cap.md)
- [N-sync2: liars and slow links took a new node's turns](bug-N-sync2-liars-and-slow-links-took-a-new-nodes-turns.md)
- [N-sync3: peers' stand-ins cost a restarted node a turn](bug-N-sync3-stand-ins-cost-a-restarted-node-a-turn.md)
- [N-sync4: a peer's leap of one second kept a node from signing for eleven](bug-N-sync4-a-stale-proof-of-being-behind.md)
- [N-tcp1: where bulk TCP fills every uplink, blocks miss even the 12 s](bug-N-tcp1-every-uplink-beside-bulk-tcp.md)
- [N-tests1: an equivocation makes the next honest block late](bug-N-tests1-an-equivocation-makes-the-next-block-late.md)
- [N-thin1: a thin path among few validators makes blocks late](bug-N-thin1-a-thin-path-among-few.md)
- [N-time1: publishing a block again delays its proposer's next](bug-N-time1-publishing-again-delays-the-next-block.md)
- [N-time2: a ration hides a block from those who asked before it began](bug-N-time2-a-ration-hides-a-block-from-earlier-watchers.md)
- [N-time3: laggards and a recipe spend the allowance](bug-N-time3-laggards-and-a-recipe-spend-the-allowance.md)
- [N-trace1: a turn just after a restart waits for the absent stake](bug-N-trace1-a-turn-just-after-a-restart.md)
- [N-trace2: a proposer wasted its last seeds](bug-N-trace2-the-last-seeds-were-wasted.md)
- [N-trace3: the fix of T5 made honest askers miss their 12 s](bug-N-trace3-askers-were-referred-to-slow-holders.md)
- [N-trace4: the holders' queues pass for the asker's downlink](bug-N-trace4-holders-queues-pass-for-the-downlink.md)
- [N-trace5: slow honest askers take the proposer past its cap](bug-N-trace5-slow-askers-pass-the-cap.md)

## Found at `1192605`, and since

- [L12: a block that is supplied to a node that is behind goes with its old slot](bug-L12-a-supply-while-behind-goes-early.md)
- [L13: a replay runs down the leases](bug-L13-a-replay-runs-down-leases.md)
- [L14: a restart dropped a confirmed set once the roster had a later epoch](bug-L14-a-later-epoch-hides-a-confirmed-set.md)
- [L15: an epoch that was taken at a start was never written](bug-L15-an-epoch-taken-at-a-start.md)
- [L16: a rolling restart with empty directories lost certified blocks](bug-L16-ready-before-custody-is-back.md)
- [L17: a directory that was replaced under a running node was still acknowledged](bug-L17-a-replaced-directory-is-acknowledged.md)
- [L18: a supply was confirmed after the directory had gone](bug-L18-a-supply-into-a-directory-that-has-gone.md)
- [L19: a wiped node never got back blocks of slots with two roots](bug-L19-a-wiped-node-misses-a-second-root.md)
- [L20: a liar's old header has a fresh block deleted](bug-L20-an-old-header-shortens-a-fresh-block.md)
- [L21: a reload reported a retention that the node did not run with](bug-L21-a-reload-claims-a-retention.md)
- [L22: lost custody was not fetched again unless it was the lane](bug-L22-only-the-lane-was-repaired.md)
- [L23: the CometBFT example loses payloads while its two archives are down](bug-L23-two-archives-are-too-few.md)
- [W11: a verdict goes back to missing when an older copy expires](bug-W11-a-verdict-goes-with-an-older-copy.md)
- [W12: bytes that were published again are called expired](bug-W12-bytes-published-again-are-called-expired.md)
- [W13: expired is said within the retention](bug-W13-expired-within-the-retention.md)
- [W14: one fetch made a node call live blocks expired](bug-W14-a-served-block-was-taken-for-a-word.md)
- [W15: receipts are given for a header that is not on the disk](bug-W15-a-replaced-header-is-not-saved.md)
- [W16: a wiped node signed again what it had signed under a wrong clock](bug-W16-a-warning-named-no-slots.md)
- [W17: a liar made an honest holder forget who had signed a block](bug-W17-a-holder-dropped-a-header-in-silence.md)
- [W18: one liar outweighed an honest peer that was ahead](bug-W18-its-own-stake-vouched-for-its-slot.md)
- [W19: a node that every peer contradicted was ready](bug-W19-contradicted-and-ready.md)
- [W20: a node with a slow clock forgot that it was behind as each slot began](bug-W20-a-word-did-not-age.md)
- [W21: the two ends of a link differed on its kind](bug-W21-the-ends-of-a-link-differed-on-its-kind.md)
- [W22: a follower of a node that was behind said missing](bug-W22-an-upstream-did-not-say-it-was-behind.md)
- [W23: a node whose peers all had other settings was ready, and said missing](bug-W23-other-settings-and-ready.md)
- [W24: above 128 validators, only the linked stake decided who was outvoted](bug-W24-outvoted-by-a-part-of-the-stake.md)
- [W25: the event, /header and /evidence say missing where a get would not](bug-W25-missing-where-a-get-would-not-say-it.md)
- [W26: a stand-in's slot and signer are given as the block's](bug-W26-a-stand-ins-slot-is-given-as-the-blocks.md)
- [W27: `swell verify` passes a file that claims another block](bug-W27-verify-passes-false-claims.md)
- [W28: an equivocation across a cut was never reported](bug-W28-a-second-header-never-came.md)
- [W29: a slow reader loses events and is not told](bug-W29-a-slow-reader-is-not-told.md)
- [W30: a node that lacked its set signed items out of turn](bug-W30-items-passed-no-gate.md)
- [W31: of two `roster change` at once, one was lost](bug-W31-two-roster-changes-at-once.md)
- [W32: `doctor` passed settings that stop a start, and failed a sound validator](bug-W32-the-doctor-has-checks-of-its-own.md)
- [W33: the refusal of a long body never reaches the client](bug-W33-a-refusal-is-lost.md)
- [C18: one validator made honest ones ban each other](bug-C18-a-signature-was-passed-on-unchecked.md)
- [C19: empty blocks piled up in memory, and one get froze the node](bug-C19-empty-blocks-pile-up.md)
- [C20: callers that are not polled hold up the node](bug-C20-callers-that-are-not-polled.md)
- [C21: the CometBFT example halts after a crash at a vote](bug-C21-a-crash-at-a-vote.md)
- [C22: a volume that came back was not used again](bug-C22-a-volume-that-comes-back.md)
- [C23: a follower did not start once an upstream had left, or with an empty directory](bug-C23-a-follower-without-an-address.md)
- [C24: on a slow disk a node does not stop](bug-C24-a-stop-on-a-slow-disk.md)
- [C25: an early SIGHUP killed the node, and SIGTERM dropped a block that was being encoded](bug-C25-early-signals-and-a-block-being-encoded.md)
- [C26: with rounds, guards that were lost everywhere halted the chain](bug-C26-lost-guards-halt-a-chain-with-rounds.md)
- [C27: the first supply was refused after catching up and a restart](bug-C27-the-first-supply-is-refused.md)
- [C28: one small item cost a restarted proposer its turn](bug-C28-an-item-cost-a-turn.md)
- [M10: catching up stopped for good after 4,196 blocks](bug-M10-catching-up-stops.md)
- [M11: fetches pushed each other out of memory](bug-M11-fetches-push-each-other-out.md)
- [M12: a peer was never asked again](bug-M12-a-peer-is-never-asked-again.md)
- [M13: the newest roots took every search](bug-M13-the-newest-roots-take-every-search.md)
- [M14: a fetch was dropped with its slot](bug-M14-a-fetch-is-dropped-with-its-slot.md)
- [M15: a block whose header would not be accepted today could not be fetched](bug-M15-a-refused-header-hides-its-block.md)
- [M16: while the same bytes kept coming, a missed slot got no certificate](bug-M16-repeated-bytes-starve-a-slot.md)
- [M17: a holder behind NAT is not found](bug-M17-holders-behind-nat.md)
- [M18: parts at strangers are never put together, and a capped node cannot dial a holder](bug-M18-strangers-and-scarce-dials.md)
- [M19: one bad sector cost a whole block](bug-M19-one-bad-sector-costs-a-block.md)
- [M20: receipts from behind NAT do not reach the proposer](bug-M20-receipts-from-behind-nat.md)
- [M21: a restarted proposer could never publish its block again](bug-M21-no-witness-of-an-old-set.md)
- [M22: followers do not get their blocks](bug-M22-followers-do-not-get-their-blocks.md)
- [N-again1: a founder that had lost its disk asked nobody what it had signed](bug-N-again1-a-founder-asked-nobody.md)
- [N-again2: one upstream's false slot makes a follower call the current block expired](bug-N-again2-one-upstreams-false-slot-expires-a-block.md)
- [N-again3: a follower that is asked for many blocks at once calls most of them expired](bug-N-again3-many-gets-at-a-follower-are-called-expired.md)
- [N-again4: one header made a replay of all validators count](bug-N-again4-one-header-made-a-replay-count.md)
- [N-again5: when a short cut heals, a validator calls a fresh block expired](bug-N-again5-a-healed-cut-makes-fresh-blocks-expired.md)
- [N-again6: two followers kept each other caught up](bug-N-again6-followers-vouched-for-each-other.md)
- [N-again7: on a site that is cut off, a replay runs down a joiner's or a follower's leases](bug-N-again7-a-cut-off-site-runs-down-leases.md)
- [N-again8: a wiped node does not get back blocks over a lowered limit](bug-N-again8-a-refill-skips-blocks-over-a-lowered-limit.md)
- [N-again9: a new follower calls retained headers missing](bug-N-again9-a-new-follower-calls-headers-missing.md)
- [N-again10: custody was deleted before its header's trace was written](bug-N-again10-custody-went-before-its-trace.md)
- [N-api1: the CometBFT example halts when its archives replay](bug-N-api1-archives-that-replay.md)
- [N-api2: an outvoted follower says *missing* when its links drop](bug-N-api2-a-follower-forgets-that-it-is-outvoted.md)
- [N-api3: a follower that is far behind never says expired](bug-N-api3-a-follower-never-says-expired.md)
- [N-api4: `swell get` takes any server's bytes for the block](bug-N-api4-another-programs-answer.md)
- [N-api5: a timeout of over ten minutes is cut in silence](bug-N-api5-long-timeouts-are-cut.md)
- [N-api6: a process with no token holds up `/metrics`](bug-N-api6-strangers-hold-up-scrapes.md)
- [N-api7: the Go client gives the same event for an invalid block as for a good one](bug-N-api7-the-go-client-drops-a-verdict.md)
- [N-api8: lent blocks never reach a follower on a slow link](bug-N-api8-loans-that-never-finish.md)
- [N-api9: a follower gives up a block that only waits behind a live one](bug-N-api9-a-queued-block-is-given-up.md)
- [N-core1: no certificate for an older block that nobody has heard of](bug-N-core1-receipts-of-a-block-that-nobody-knows.md)
- [N-core2: a restart turns expired into missing](bug-N-core2-a-restart-turns-expired-into-missing.md)
- [N-core3: with slots under 30 ms, custody is not listed for its ten minutes](bug-N-core3-short-slots-are-not-listed.md)
- [N-core4: a healed cut stalls new blocks](bug-N-core4-a-healed-cut-stalls-new-blocks.md)
- [N-core5: a wiped proposer refused its own block for good, and a moment later took it](bug-N-core5-wrong-time-before-it-knew.md)
- [N-disk1: one peer that had been away ended the survey](bug-N-disk1-one-peer-ends-the-survey.md)
- [N-disk2: a backup that was copied over a young directory was not noticed](bug-N-disk2-a-backup-over-a-young-directory.md)
- [N-disk3: a directory that had been covered by a mount was never used again](bug-N-disk3-a-directory-that-was-covered.md)
- [N-disk4: a lone validator was never ready after damage](bug-N-disk4-a-lone-validator-is-never-ready.md)
- [N-disk5: hundreds of blocks that nobody had kept a node unready for minutes](bug-N-disk5-hopeless-gaps-take-every-question.md)
- [N-disk6: a running follower does not fetch again what its disk has lost](bug-N-disk6-a-follower-does-not-repair-its-disk.md)
- [N-disk7: a volume that was mounted late lost the headers that it had](bug-N-disk7-a-late-volume-lost-its-headers.md)
- [N-disk8: the survey missed earlier rounds](bug-N-disk8-the-survey-misses-earlier-rounds.md)
- [N-disk9: a chain that skipped slots kept a restarted node unready](bug-N-disk9-a-leap-begins-the-survey-again.md)
- [N-disk10: two wiped nodes made each other ready](bug-N-disk10-two-wiped-nodes.md)
- [N-disk11: a set that had shrunk to one skipped the survey](bug-N-disk11-a-set-of-one.md)
- [N-disk12: joiners that knew nothing of the old set ended the survey](bug-N-disk12-only-joiners-are-asked.md)
- [N-keep1: a half-sent block never expires while clients ask for it](bug-N-keep1-a-half-sent-block-never-expires.md)
- [N-keep2: a replay still runs down the leases of a follower or a joiner](bug-N-keep2-a-replay-at-a-follower-or-joiner.md)
- [N-keep3: a block of a false slot stops every lease](bug-N-keep3-a-false-slot-stops-the-leases.md)
- [N-keep4: a follower calls a fresh block expired](bug-N-keep4-a-follower-calls-a-fresh-block-expired.md)
- [N-keep5: a new set's silence makes a block of the old one expired](bug-N-keep5-a-new-sets-silence-is-taken-for-expiry.md)
- [N-keep6: a slow fetch of a full block was thrown out by every other](bug-N-keep6-one-place-for-full-blocks.md)
- [N-keep7: a node whose chain lags hardly counts any heights (narrowed)](bug-N-keep7-a-lagging-node-hardly-counts.md)
- [N-keep8: a validator that has left never says expired](bug-N-keep8-a-leaver-never-says-expired.md)
- [N-last1: leavers answered for the slots of the new set](bug-N-last1-leavers-answer-for-the-new-set.md)
- [N-last2: a wiped node with a long backlog is ready too early](bug-N-last2-ready-while-peers-have-what-it-lacks.md)
- [N-last3: for ten minutes after a start, a follower or a joiner does not say *expired*](bug-N-last3-a-young-node-never-says-expired.md)
- [N-last4: a restarted node was not ready if the last block expired during its survey](bug-N-last4-a-quiet-chain-keeps-a-node-unready.md)
- [N-last5: an upgrade that also raises `max_block_bytes` stops at the first node](bug-N-last5-an-upgrade-that-raises-the-limit.md)
- [N-lobby1: the lobby can wait for itself for ever](bug-N-lobby1-a-lobby-that-waits-for-itself.md)
- [N-ops1: a set whose file was deleted left no gap](bug-N-ops1-a-deleted-set-left-no-gap.md)
- [N-ops2: a volume that was mounted after the start had a segment overwritten](bug-N-ops2-a-late-volume-is-overwritten.md)
- [N-ops3: a reload on a full disk took no epoch](bug-N-ops3-a-reload-on-a-full-disk.md)
- [N-ops4: a start as a follower emptied a confirmed set](bug-N-ops4-an-intact-set-was-emptied.md)
- [N-ops5: after going back to `702784d`, a damaged set hides all later ones](bug-N-ops5-a-damaged-set-and-going-back.md)
- [N-ops6: `doctor` failed a validator that was leaving](bug-N-ops6-the-doctor-fails-a-leaver.md)
- [N-ops7: a restart in a chain's first heights walked every round before them](bug-N-ops7-a-restart-walks-the-rounds.md)
- [N-ops8: withdrawing an epoch stopped an upgraded node from signing](bug-N-ops8-doubt-outlasted-a-withdrawn-epoch.md)
- [N-ops9: a set with named proposers had the fingerprint of one with turns by stake](bug-N-ops9-named-proposers-had-no-fingerprint.md)
- [N-ops10: the API stood still while a long roster was reloaded](bug-N-ops10-a-reload-holds-up-the-api.md)
- [N-ops11: a start did not sync the validator sets](bug-N-ops11-a-start-did-not-sync-its-sets.md)
- [N-ops12: after an upgrade nobody signed the slot that the chain waited for](bug-N-ops12-no-list-was-taken-for-a-lost-one.md)
- [N-ops13: after going back a release, peers vouched for a slot that was signed](bug-N-ops13-a-stale-list-passed-for-whole.md)
- [N-ops14: peers that had lost a header vouched once they had caught up](bug-N-ops14-a-lost-header-was-dated-by-a-guess.md)
- [N-out1: `swell get --out` exits with 0 before its file is safe](bug-N-out1-files-that-are-not-synced.md)
- [N-seed5: seeds that had arrived are sent again before any new one](bug-N-seed5-seeds-that-had-arrived-go-again.md)
- [N-sets1: an upgrade took a stale set's file for a conflict](bug-N-sets1-an-upgrade-met-a-stale-set.md)
- [N-sets2: two wrong clocks cost every turn up to the nearer](bug-N-sets2-two-leaps-were-joined.md)
- [N-sets3: validators that had yet to join made the current set behind](bug-N-sets3-joiners-halted-the-set-before.md)
- [N-sets4: `roster change` hung if the roster was in a running node's data directory](bug-N-sets4-roster-change-waits-for-the-node.md)
- [N-sets5: a set was refused for good once a later epoch of the roster had begun](bug-N-sets5-a-set-before-a-begun-epoch.md)
- [N-sets6: a roster's future epoch let a node certify by stale stakes](bug-N-sets6-a-lacked-set-between-two-others.md)
- [N-sets7: a restarted node took long expired sets for future ones](bug-N-sets7-expired-sets-counted-as-future.md)
- [N-sets8: a start loaded long expired schedules](bug-N-sets8-a-start-loads-expired-schedules.md)
- [N-sets9: peers vouched over traces that they had failed to read or write](bug-N-sets9-unread-traces-were-taken-for-none.md)
- [N-sets10: a spare file kept an epoch that had been withdrawn](bug-N-sets10-a-spare-file-kept-a-withdrawn-epoch.md)
- [N-sets11: a failed listing stayed in the status after the disk had recovered](bug-N-sets11-a-failed-listing-stayed-a-fault.md)
- [N-store40: a new segment took the number and the age of a deleted one](bug-N-store40-a-number-is-used-twice.md)
- [N-trace6: a proposer's refusal after a burst is taken for a slow link](bug-N-trace6-a-refusal-after-a-burst.md)

## Found since, by testers and random histories

- [N-age1: a lagging peer backed the replay of a validator behind NAT](bug-N-age1-a-lagging-peer-backed-a-replay.md)
- [N-age2: a follower passed one false slot on as proven](bug-N-age2-one-false-slot-was-passed-on.md)
- [N-age3: on a slow disk, each small request evicted the supply that was being saved](bug-N-age3-a-name-evicted-the-supply-at-the-disk.md)
- [N-age4: a follower's first listing never ended](bug-N-age4-a-first-listing-never-ended.md)
- [N-age5: an upstream of 1192605 backed a follower's replay](bug-N-age5-an-old-upstream-backed-a-replay.md)
- [N-age6: in a mixed network some nodes delete no supplied block (narrowed)](bug-N-age6-nothing-is-deleted-in-a-mixed-network.md)
- [N-age7: the follower of a validator that had left stayed ready](bug-N-age7-a-leavers-follower-stayed-ready.md)
- [N-age8: a node that replayed an old set counted no height](bug-N-age8-a-replay-of-an-old-set-counted-nothing.md)
- [N-age9: a node counted itself among those who had no later block](bug-N-age9-a-node-denied-its-own-block.md)
- [N-age10: a block that expired during its fetch was never called so](bug-N-age10-a-doubt-never-ended.md)
- [N-age11: validators echoed a wrong age for good](bug-N-age11-an-age-was-echoed.md)
- [N-age12: an upstream that was cut off said that it had listed all](bug-N-age12-a-cut-off-upstream-listed-all.md)
- [N-age13: a follower did not ask again for headers that it had refused](bug-N-age13-refused-headers-were-not-listed-again.md)
- [N-age14: a dead client's get goes on if it had sent more ahead than the socket holds](bug-N-age14-a-hang-up-behind-a-full-socket.md)
- [N-age15: a young follower of 1192605 does not say expired](bug-N-age15-a-young-follower-of-an-old-release.md)
- [N-carry1: a backlog from behind NAT came at a quarter of the link's pace](bug-N-carry1-carriers-choke-the-holder.md)
- [N-carry2: a block that was proposed again and again, and had no certificate, never reached those who were behind](bug-N-carry2-a-repeated-block-with-no-certificate.md)
- [N-carry3: a follower's errands pushed each other out](bug-N-carry3-a-followers-errands-push-each-other-out.md)
- [N-carry4: under a ceiling, an overdue block lacks its quarter of the downlink](bug-N-carry4-an-old-block-under-a-ceiling.md)
- [N-doctor1: `doctor` blamed the firewall for a peer that had just started](bug-N-doctor1-a-capped-peer-failed-the-doctor.md)
- [N-fetch25: a follower got only blocks of which an upstream had a header](bug-N-fetch25-a-follower-needs-its-upstreams-header.md)
- [N-hist1: a header from the disk was judged for good while its set was unread](bug-N-hist1-a-header-was-judged-while-its-set-was-unread.md)
- [N-hist2: a block never came from a peer whose announcement had been pushed out](bug-N-hist2-a-pushed-out-announcement-was-never-refused.md)
- [N-hist3: emptied nodes renewed each other's supplied blocks](bug-N-hist3-emptied-nodes-renewed-supplied-blocks.md)
- [N-hist4: the status hid the supplied blocks that were still to be fetched](bug-N-hist4-the-status-hid-strays.md)
- [N-hub1, N-run2: old rounds were weighed by the new set](bug-N-hub1-old-rounds-were-weighed-by-the-new-set.md)
- [N-hub2: a validator that was behind waited 25 s for a block that its peers kept proposing](bug-N-hub2-seeds-of-a-repeated-block-took-the-allowance.md)
- [N-hub3: blocks of a backlog were called expired while they came](bug-N-hub3-a-backlog-was-called-expired.md)
- [N-hub4, N-use11: a height of many rounds was only partly refilled](bug-N-hub4-a-long-height-was-not-refilled.md)
- [N-hub5: no certificate if the peers were told whose round it was over 4 s late](bug-N-hub5-a-late-name-stalls-the-certificate.md)
- [N-hub6, N-run10: with short slots and long paths, a restarted node was never ready](bug-N-hub6-late-blocks-spoilt-every-survey.md)
- [N-hub7: a validator with two thirds of the stake said expired on its own word](bug-N-hub7-a-rich-validator-asked-nobody.md)
- [N-hub8: what peers had said earlier made a republished block expired](bug-N-hub8-an-old-answer-made-a-root-expired.md)
- [N-keep9: a validator that has left counts every height](bug-N-keep9-a-leaver-has-nobody-to-ask.md)
- [N-keep10: a root that was deleted long ago is missing again](bug-N-keep10-deleted-roots-are-forgotten.md)
- [N-keep11: /header gave an earlier slot while late sets came](bug-N-keep11-a-header-between-two-late-sets.md)
- [N-keep12: a clock that was wrong at the start hid its next leap](bug-N-keep12-a-false-first-reading-hid-a-leap.md)
- [N-list2: a backup that was restored in place passed for a kept disk](bug-N-list2-a-backup-restored-in-place.md)
- [N-list3: blocks whose slots expired during a refill were dropped](bug-N-list3-blocks-expired-during-a-refill.md)
- [N-list4: an emptied node threw away the strays that it had not begun](bug-N-list4-strays-were-thrown-away.md)
- [N-list5: emptied leavers asked only the new set](bug-N-list5-leavers-asked-only-the-new-set.md)
- [N-list6: an emptied node forgot the supply of a block that it also had under its slot](bug-N-list6-a-supply-of-a-retained-block-was-forgotten.md)
- [N-list7: the time for peers that link late ended too soon](bug-N-list7-late-peers-were-not-always-asked.md)
- [N-list8: a peer's share of the strays was too small](bug-N-list8-the-shares-of-strays-were-too-small.md)
- [N-list9: a node that was told its slot late waited for no list](bug-N-list9-a-greeting-was-not-waited-for.md)
- [N-list10: for a moment the disk hid the blocks that had just come back](bug-N-list10-the-disk-hid-inherited-blocks.md)
- [N-list11: only the first peer that linked late was asked](bug-N-list11-only-the-first-late-peer-was-asked.md)
- [N-list12: peers of an earlier release had too little stake to be believed](bug-N-list12-old-peers-had-too-little-stake.md)
- [N-ready40: a node that had only been away was unready until it had every block](bug-N-ready40-an-absence-was-taken-for-a-lost-disk.md)
- [N-run1: a wiped founder never refilled](bug-N-run1-a-wiped-founder-never-refilled.md)
- [N-run3, N-use3: the peers of an emptied node had too little stake to be believed](bug-N-run3-too-little-stake-listed-old-rounds.md)
- [N-run4: an emptied node that was given only the set in force lost the earlier set's blocks, and refused that set for good](bug-N-run4-an-emptied-node-refused-an-earlier-set.md)
- [N-run4: an emptied node did not get back the blocks of a set that it was not given](bug-N-run4-blocks-of-a-set-that-was-not-given.md)
- [N-run5: an emptied node with a fast clock was ready with nothing](bug-N-run5-a-fast-clock-refilled-nothing.md)
- [N-run6: a reload took no epoch if the roster also raised `max_block_bytes`](bug-N-run6-a-reload-took-no-epoch.md)
- [N-run7: peers whose chains had stopped ended a survey](bug-N-run7-stopped-chains-ended-the-survey.md)
- [N-run8: a lane that only its proposer had was never refilled](bug-N-run8-a-lane-that-only-its-proposer-had.md)
- [N-run9: among twelve or more, a joiner or a leaver was never ready](bug-N-run9-a-joiner-or-leaver-was-never-ready.md)
- [N-run11: a later round of the current height was not refilled](bug-N-run11-a-later-round-was-not-refilled.md)
- [N-run12: a second upgrade met a stale set](bug-N-run12-a-second-upgrade-met-a-stale-set.md)
- [N-run13: a node was ready while its disk refused every supply](bug-N-run13-ready-while-every-supply-failed.md)
- [N-run14: an emptied node with one link gave up the old rounds for good](bug-N-run14-late-links-were-never-asked.md)
- [N-seal1: in an upgrade, an old collector or old signers could stop every certificate](bug-N-seal1-an-old-collector-stopped-certificates.md)
- [N-seal5: a signer with a later set counted as soon as its link or that set had ended](bug-N-seal5-a-word-of-a-later-set-was-forgotten.md)
- [N-seal6: a wiped node signed again because an upgraded peer showed no spans](bug-N-seal6-no-spans-were-taken-for-all.md)
- [N-seal7: one bad sector at a rich validator took every turn from nodes that restarted](bug-N-seal7-one-bad-sector-took-every-turn.md)
- [N-seal8: nodes stayed outvoted for 20 s after every validator had the set](bug-N-seal8-an-alarm-outlasted-its-cause.md)
- [N-seal9: a refill took every root of a slot](bug-N-seal9-a-refill-took-every-root-of-a-slot.md)
- [N-sign1: a node withholds slots that it never signed](bug-N-sign1-unsigned-slots-in-a-span.md)
- [N-sign2: a lost answer to a search counted as the peer's word that it lacks the block](bug-N-sign2-a-lost-answer-counted-as-a-word.md)
- [N-sign3: a node that lacked a late set gave its proposer a receipt under the old set's header](bug-N-sign3-a-receipt-under-an-old-sets-header.md)
- [N-sign4: a block was called missing while it waited for the codec](bug-N-sign4-missing-while-it-is-decoded.md)
- [N-store50: a receipt was repeated for a directory that had just been replaced](bug-N-store50-a-receipt-was-repeated-from-memory.md)
- [N-use2: a get went on after its client had gone, if that had sent another ahead](bug-N-use2-an-abandoned-get-went-on.md)
- [N-use4: a validator behind NAT never deleted a supplied block](bug-N-use4-behind-nat-nothing-was-deleted.md)
- [N-use5: one validator with a false slot stopped every validator behind NAT](bug-N-use5-one-false-slot-stopped-nodes-behind-nat.md)
- [N-use6: on a slow disk, supplies evicted each other](bug-N-use6-supplies-evicted-each-other.md)
- [N-use7: the blocks that an upstream fetched for a follower pushed each other out](bug-N-use7-a-followers-blocks-push-each-other-out.md)
- [N-use8: `Node::header` said that there was none at a node that had not caught up](bug-N-use8-the-handle-said-no-header.md)
- [N-use9: 3,072 gets that were kept and not polled held up every other of an unannounced root](bug-N-use9-kept-gets-held-every-place.md)
- [N-use10: a validator behind NAT was never outvoted by another that it could not reach](bug-N-use10-a-node-behind-nat-was-never-outvoted.md)
- [N-back1: 16 damaged blocks at a lister stopped its whole list](bug-N-back1-damaged-strays-held-up-a-list.md)
- [N-back2: a running validator behind NAT never got back what only another such one held](bug-N-back2-lost-blocks-were-not-sought-behind-nat.md)
- [N-back3: after a region was put right, an emptied node was outvoted for good](bug-N-back3-a-set-that-no-roster-has.md)
- [N-back4: a lowered limit left too little room for the supplied blocks](bug-N-back4-a-lowered-limit-shrank-the-room.md)
- [N-back5: two validators behind NAT lost certified blocks that no other had any more](bug-N-back5-published-blocks-were-not-sought-behind-nat.md)
- [N-back6: copies that were about to expire made a supplied block safe](bug-N-back6-copies-about-to-go-made-a-block-safe.md)
- [N-back7: a peer that came back late had an emptied node save all its supplied blocks again](bug-N-back7-a-late-lister-had-all-saved-again.md)
- [N-back8: by the clock, an emptied node dropped a later supply of a retained block](bug-N-back8-by-the-clock-a-supply-was-forgotten.md)
- [N-back9: a list from behind NAT that was never whole had its blocks saved again without end](bug-N-back9-a-partial-list-was-saved-again.md)
- [N-back10: an emptied leaver got nothing from validators behind NAT](bug-N-back10-a-leaver-heard-nothing-from-behind-nat.md)
- [N-back11: a fast chain outran the blocks that were carried between validators behind NAT](bug-N-back11-a-fast-chain-outran-a-carried-block.md)
- [N-back12: a validator's new address was ignored if its region changed too](bug-N-back12-a-new-address-went-with-the-region.md)
- [N-call1: the CometBFT example with one validator never started again after a crash](bug-N-call1-a-lone-cometbft-validator-never-started-again.md)
- [N-call2: followers never get a block that expires before its proposer's cap ends](bug-N-call2-a-block-expires-under-its-cap.md)
- [N-call3: followers of a validator that proposes often fell ever further behind](bug-N-call3-followers-of-a-busy-proposer-fell-behind.md)
- [N-call4: a follower never got its open seat back at an upstream that kept proposing](bug-N-call4-an-open-seat-at-a-busy-proposer.md)
- [N-call5: many followers of a validator that has turns lost the blocks of every proposer](bug-N-call5-followers-control-shared-the-cap.md)
- [N-call6: after a path had narrowed, blocks stopped for 20 s, and some for good](bug-N-call6-a-path-that-narrows.md)
- [N-call7: the Go client gave slot 0 for an event that had none](bug-N-call7-go-gave-slot-0-for-none.md)
- [N-call8: the Go client lost its first events in silence](bug-N-call8-go-lost-its-first-events.md)
- [N-call9: `status --wait-ready` outlasted its limit by 30 s](bug-N-call9-wait-ready-outlasted-its-limit.md)
- [N-fill1: a node aborted when the slot of a block on loan expired](bug-N-fill1-an-outrun-loan-killed-the-node.md)
- [N-fill2: on slow links an emptied validator behind NAT gave up on blocks that were coming](bug-N-fill2-slow-links-ended-the-wait.md)
- [N-fill3: each plain rolling restart saved the supplied blocks once more](bug-N-fill3-restarts-renewed-each-others-copies.md)
- [N-fill4: no block over a lowered limit passes between validators behind NAT](bug-N-fill4-no-carrier-takes-a-block-over-the-limit.md)
- [N-fill5: a restart of the holder behind NAT ended another such one's refill](bug-N-fill5-one-try-decided.md)
- [N-fill6: a joiner with a new key copies what one peer was supplied with](bug-N-fill6-a-joiner-copies-what-was-supplied.md)
- [N-hist5: nobody dialled a lister that had left](bug-N-hist5-a-lister-that-had-left-was-not-dialled.md)
- [N-hist6: a node waited a minute for a lister that could never link again](bug-N-hist6-a-minute-for-a-peer-in-no-set.md)
- [N-hist7: a node that is in no set keeps its supplied blocks](bug-N-hist7-a-node-in-no-set-keeps-its-blocks.md)
- [N-hist8: a survey waited for silent peers three at a time](bug-N-hist8-silent-peers-were-waited-for-in-turn.md)
- [N-hist9: the wait for a block that nobody had began only with its turn](bug-N-hist9-waits-began-with-a-blocks-turn.md)
- [N-hist10: after a restart, strays take the room for blocks that peers want](bug-N-hist10-strays-take-the-peers-room-after-a-restart.md)
- [N-hist11: blocks that a lister had deleted held up those that it still had](bug-N-hist11-deleted-strays-held-up-the-rest.md)
- [N-hist12: `explain` subtracted bytes that had left from bytes that had come](bug-N-hist12-explain-mixed-the-two-directions.md)
- [N-hist13: one failed save stopped a refill for 30 s](bug-N-hist13-one-failed-save-stopped-a-refill.md)
- [N-keep13: an upgrade cannot tell which of two sets an earlier release went by](bug-N-keep13-an-upgrade-cannot-tell-which-set-was-used.md)
- [N-keep14: after going back a release, a lost guard could free a round that was signed](bug-N-keep14-a-stale-round-outlived-an-earlier-release.md)
- [N-mend1: emptied joiners never got back a block that was first published before they joined](bug-N-mend1-joiners-forgot-a-supplied-block.md)
- [N-mend2: a restored backup passed for a kept disk at its second start](bug-N-mend2-a-second-start-revived-the-note.md)
- [N-mend3: a node that had lost its segments kept or wrote the note of its refill](bug-N-mend3-lost-segments-kept-the-note.md)
- [N-mend4: lists that overlapped cut a long one short](bug-N-mend4-overlapping-lists-cut-a-long-one-short.md)
- [N-mend5: a signer of `1192605` whose set had ended made a false certificate](bug-N-mend5-an-old-signer-of-an-ended-set.md)
- [N-mend6: the list of a peer that could not read its disk was taken for whole](bug-N-mend6-an-unread-list-was-taken-for-whole.md)
- [N-mend7: an emptied validator behind NAT never got back what only another such one held](bug-N-mend7-two-holders-behind-nat.md)
- [N-mend8: a guard that was lost again under its node halted a chain with rounds](bug-N-mend8-a-guard-lost-twice.md)
- [N-mend9: a set that had vouched for a wiped node let it sign in another](bug-N-mend9-another-set-ended-the-dark.md)
- [N-more1: a small block from behind NAT waited for a backlog from another holder](bug-N-more1-a-block-behind-another-holders-backlog.md)
- [N-more2: the bare slot of 1192605 still backed a replay](bug-N-more2-a-bare-slot-was-passed-on-as-backed.md)
- [N-more3: a follower never listed the rounds that it had missed](bug-N-more3-a-follower-never-listed-missed-rounds.md)
- [N-more4: a follower of 702784d counted its own replay](bug-N-more4-a-follower-of-702784d-counted-its-own-replay.md)
- [N-more5: on a slow disk, naming a proposer evicted the node's own publish](bug-N-more5-a-name-evicted-the-publish.md)
- [N-oath1: a pledge that came before its set's first slot was never weighed](bug-N-oath1-an-early-pledge-was-never-weighed.md)
- [N-oath2: founders that had left backed each other's replay](bug-N-oath2-founders-backed-each-others-replay.md)
- [N-oath3: an upgrade that saved no block left a record of rounds that was trusted](bug-N-oath3-a-short-upgrade-left-no-mark.md)
- [N-oath4: a node with a set too many is not outvoted by those that it cannot reach](bug-N-oath4-a-set-too-many-behind-nat.md)
- [N-oath5: a coming set that has not started stops the leases](bug-N-oath5-a-coming-set-stops-the-leases.md)
- [N-oath6: a link that has one of two later sets passes no pledge to a node that has neither](bug-N-oath6-a-bearer-between-two-sets.md)
- [N-oath7: a node that was wiped long ago loses its turns in a new set, beside an unread disk](bug-N-oath7-a-new-set-puts-a-wiped-node-in-the-dark.md)
- [N-pith1: a block took 6.3 s if all were told of its round a moment late](bug-N-pith1-refused-seeds-spent-the-allowance.md)
- [N-sign5: two clocks of five made a third node call the current slot expired](bug-N-sign5-two-clocks-of-five-expired-the-present.md)
- [N-tail1: a follower never heard of the rounds that its upstream had missed](bug-N-tail1-an-upstreams-late-headers-were-never-passed-on.md)
- [N-tail2: a follower's own clients pushed out the block whose turn had come](bug-N-tail2-gets-pushed-out-the-next-block.md)
- [N-tail3: an upstream that had been cut off listed half heights as all](bug-N-tail3-an-upstream-listed-half-heights-as-all.md)
- [N-tail4: a follower waited for the certificates of other blocks](bug-N-tail4-a-follower-waited-for-other-certificates.md)
- [N-tail5: the follower of a busy proposer with a full disk fell ever further behind](bug-N-tail5-a-follow-for-a-block-that-has-left-memory.md)
- [N-tail6: after a cut, a validator called retained headers missing](bug-N-tail6-a-validator-called-headers-missing-after-a-cut.md)
- [N-tool1: a rolling restart with empty directories shortened the supply of a live block](bug-N-tool1-a-supply-of-a-live-block-was-shortened.md)
- [N-tool2: every validator counted others' repeated blocks as its own](bug-N-tool2-repeated-blocks-counted-as-published.md)
- [N-tool3: a rolling restart with empty directories rounded a supply away](bug-N-tool3-a-supply-was-rounded-away.md)
- [N-tool4: a backup that was restored without its times passed for a kept disk](bug-N-tool4-a-restore-that-sets-no-times.md)
- [N-tool5: a region that was put right in the roster outvoted the first node to restart](bug-N-tool5-a-corrected-region-outvoted-the-node.md)
- [N-tool6: after the retention was raised, a get of a deleted block never ended](bug-N-tool6-a-raised-retention-never-answered.md)
- [N-tool7: after the limit was lowered, a rolling restart with empty directories lost the current slot's block](bug-N-tool7-a-lowered-limit-lost-the-last-block.md)
- [N-tool8: `swell doctor` passed a node that might not open its guard](bug-N-tool8-doctor-passed-a-forbidden-guard.md)
- [N-tool9: after the limit on blocks was lowered, a very large one got 429 for good](bug-N-tool9-a-lowered-limit-hid-a-large-block.md)
- [N-tool10: a validator with two coming addresses was not dialled at the first](bug-N-tool10-two-coming-addresses.md)
- [N-tool11: an emptied node whose disk was full for ten minutes dropped the supplied blocks that it had yet to fetch](bug-N-tool11-a-full-disk-used-up-the-time-for-strays.md)
- [N-tool12: a key stayed new in a folder that could not be written](bug-N-tool12-a-key-stayed-new.md)
- [N-vow1: a pledge went with the last link to bring it](bug-N-vow1-a-pledge-went-with-one-bearer.md)
- [N-vow2: the second time that a node was outvoted, it passed on the pledge of the first](bug-N-vow2-a-stale-pledge-was-passed-on.md)
- [N-vow3: after going back a release, a lost guard still freed a signed round (narrowed)](bug-N-vow3-an-earlier-release-may-leave-no-trace.md)
- [N-vow4: a peer's next list erased its word of a set that had ended](bug-N-vow4-a-later-list-erased-a-claim.md)
- [N-vow5: leapt clocks still expired the present, if they answered first](bug-N-vow5-leapt-clocks-that-answer-first.md)
- [N-vow6: a peer's mistaken set stopped a certificate long after it was put right](bug-N-vow6-a-claim-was-never-taken-back.md)
- [N-vow7: an old signer's receipt counted if a collector brought it, though others had named a later set](bug-N-vow7-a-collected-receipt-with-no-name.md)
- [N-vow8: a founder backed its own replay](bug-N-vow8-a-founder-backed-its-own-replay.md)
- [N-vow9: one get at a validator that has left keeps its supplied blocks for good](bug-N-vow9-a-get-keeps-a-leavers-blocks.md)
- [N-wake1: followers waited for each other's lists](bug-N-wake1-followers-waited-for-each-others-lists.md)
- [N-wake2: a node that replayed dialled every past address of a peer first](bug-N-wake2-past-addresses-came-first.md)
- [N-wake3: late headers were lost with a follower's link](bug-N-wake3-late-headers-were-lost-with-the-link.md)
- [N-wake4: a sole proposer never measures its link, and its followers slow its live blocks](bug-N-wake4-a-sole-proposer-never-measures.md)
- [N-wake5: late announcements piled up on a follower's link](bug-N-wake5-late-announcements-piled-up.md)
- [N-hist14: a refill outlasts its peers' blocks](bug-N-hist14-a-refill-outlasts-its-peers-blocks.md)
- [N-desk1: a nearly full disk made blocks unobtainable that a peer served](bug-N-desk1-a-nearly-full-disk-blames-the-holders.md)
- [N-desk2: clients that read blocks made a refill give up](bug-N-desk2-clients-make-a-refill-give-up.md)
- [N-desk3: a reload said nothing of a new token or key](bug-N-desk3-a-reload-was-silent-on-a-new-token.md)
- [N-desk4: the doctor failed a sound node of an earlier release](bug-N-desk4-the-doctor-failed-an-earlier-release.md)
- [N-desk5: an emptied node refilled by the lanes of a set that was not its block's](bug-N-desk5-a-refill-by-the-wrong-sets-lanes.md)
- [N-desk6: clients that read blocks kept a refill from ending](bug-N-desk6-reads-keep-a-refill-from-ending.md)
- [N-heart1: a liar's invalid strays took the room for the chain's own supplies](bug-N-heart1-invalid-strays-took-the-chains-room.md)
- [N-heart2: a pair that was cut off gave 404 for certified headers](bug-N-heart2-a-cut-off-pair-gave-404.md)
- [N-heart3: an emptied node called the header of an outrun block missing](bug-N-heart3-an-outrun-header-was-called-missing.md)
- [N-hist15: among a few nodes with ceilings, no train could raise an estimate](bug-N-hist15-trains-could-not-raise-an-estimate.md)
- [N-hist16: each stray cost its link messages that said nothing](bug-N-hist16-a-stray-cost-its-link-too-much.md)
- [N-hist17: a proposer's name was judged while its set was unread](bug-N-hist17-a-name-was-judged-by-the-wrong-set.md)
- [N-hist18: the guard's page of roots was read only once (narrowed; the rest is open)](bug-N-hist18-the-guards-roots-were-read-once.md)
- [N-hist19: a follower's backlog was drawn by lot](bug-N-hist19-a-followers-backlog-was-drawn-by-lot.md)
- [N-hist20: trains never end among a few nodes with a low ceiling](bug-N-hist20-trains-never-end-under-a-low-ceiling.md)
- [N-keep15: a short get went by the time at which the node had last woken](bug-N-keep15-a-short-get-went-by-a-stale-time.md)
- [N-keep16: a follower called a block missing that it was rebuilding](bug-N-keep16-a-follower-called-a-gathered-block-missing.md)
- [N-keep17: a follower of a joiner hardly filled its gaps](bug-N-keep17-a-joiners-follower-hardly-filled-its-gaps.md)
- [N-port1, N-heart2: two validators that were cut off together called headers missing](bug-N-port1-two-that-are-cut-off-together.md)
- [N-port2: a follower called a block expired that it was downloading](bug-N-port2-a-follower-called-a-coming-block-expired.md)
- [N-port3: a follower's own gets shut out its followers](bug-N-port3-a-followers-gets-shut-out-its-followers.md)
- [N-port4: the advice to make a leaver a follower left out the new key](bug-N-port4-a-leaver-cannot-follow-with-its-key.md)
- [N-port5: after a brief loss, a validator that proposes often starved its followers for good](bug-N-port5-a-brief-loss-starves-followers.md)
- [N-port6: a follower dropped a block that was repeated while it was down](bug-N-port6-a-follower-dropped-a-repeated-block.md)
- [N-port7: nodes behind NAT waited a second for their last chunks (narrowed)](bug-N-port7-half-of-the-lanes-are-out-of-reach.md)
- [N-port8: with half behind NAT, links with nothing to spare miss the 2 s](bug-N-port8-half-behind-nat-on-full-links.md)
- [N-port9: a block with a recipe was 6 s late behind NAT (narrowed)](bug-N-port9-a-ration-for-nodes-that-cannot-relay.md)
- [N-port10: a validator that started on a busy chain kept its guess, and starved its followers](bug-N-port10-a-busy-upstream-keeps-its-guess.md)
- [N-reach1: one restart made all other validators doubt their headers for minutes](bug-N-reach1-a-restart-made-all-doubt-their-headers.md)
- [N-reach2: a validator behind NAT did not see that it was cut off](bug-N-reach2-a-cut-behind-nat.md)
- [N-reach3: a follower calls a block expired in a backlog, or while its upstream fetches it (mended, but for a rest)](bug-N-reach3-expired-in-a-backlog-or-a-hop-further.md)
- [N-reach4: a follower's supplied blocks shut out its followers](bug-N-reach4-a-followers-supplies-shut-out-its-followers.md)
- [N-reach5: the follower of an upstream that was cut off called certified headers missing](bug-N-reach5-a-cut-off-upstreams-follower-calls-headers-missing.md)
- [N-reach6: a follower skipped `available` for some repeated blocks, and repeated it at each start](bug-N-reach6-a-follower-skips-the-event-of-a-repeated-block.md)
- [N-reach7: behind NAT, too few links vouched for a block over a lowered limit (narrowed)](bug-N-reach7-too-few-links-vouch-for-a-block-over-the-limit.md)
- [N-reach8: the trains of a coming set's joiners passed a ceiling](bug-N-reach8-joiners-trains-passed-a-ceiling.md)
- [N-room1: after the limit on blocks was lowered, answers could pass their memory](bug-N-room1-answers-passed-their-memory.md)
- [N-seat1: an upgrade on an unread guard covered the traces of an earlier release](bug-N-seat1-an-unread-guard-hid-an-earlier-release.md)
- [N-seat2: keys of `swell init` that were copied began no chain](bug-N-seat2-copied-keys-began-no-chain.md)
- [N-seat3: a node behind NAT was never outvoted on settings by others behind NAT](bug-N-seat3-settings-behind-nat-were-not-weighed.md)
- [N-seat4: a leaver on another port served only four validators](bug-N-seat4-a-moved-leaver-served-only-four.md)
- [N-seat5: a leaver on another port never dialled again a validator that had been down](bug-N-seat5-a-moved-leaver-stopped-dialling.md)
- [N-seat6: a key that has run from a copy still passes for new in the original](bug-N-seat6-a-key-that-ran-from-a-copy.md)
- [N-seat7: a founder's replay passed for a new chain](bug-N-seat7-a-founders-replay-passed-for-a-new-chain.md)
- [N-seat8: a rolling restart left a leaver with no links](bug-N-seat8-a-rolling-restart-cut-a-leaver-off.md)
- [N-seat9: a set too many that gave a hidden validator an address still left the node ready](bug-N-seat9-an-address-that-led-nowhere.md)
- [N-seat10: a name was confirmed by the wrong set, and dropped](bug-N-seat10-a-name-was-confirmed-and-dropped.md)
- [N-seek20: a client behind NAT got no block over a lowered limit if few validators had an address](bug-N-seek20-too-few-carriers-to-be-believed.md)
- [N-seek21: a liar could have an honest validator banned by one behind NAT, or the reverse](bug-N-seek21-a-long-list-gets-its-bearer-banned.md)
- [N-shelf1: on a chain that had only grown, emptied joiners left a founder's blocks to the founders](bug-N-shelf1-a-sole-founders-blocks-were-lost.md)
- [N-shelf2: some ways of going back to an earlier directory left no sign](bug-N-shelf2-a-move-that-left-no-sign.md)
- [N-shelf4: peers that linked one by one never vouched for a header](bug-N-shelf4-late-listers-never-added-up.md)
- [N-sign6: a used key can pass for new, and sign a slot again](bug-N-sign6-a-used-key-passed-for-new.md)
- [N-sign7: the guide asked for a retention between keys that are replaced in place](bug-N-sign7-the-guide-had-a-leaver-stop.md)
- [N-stock1: behind NAT, blocks that nobody has took the turns of those that a peer had listed](bug-N-stock1-blocks-that-nobody-has-took-every-turn.md)
- [N-close1: one reader of old blocks hid every expired at a follower](bug-N-close1-a-reader-hid-expired-at-a-follower.md)
- [N-close2: the only relay for those behind NAT takes no cap](bug-N-close2-a-sole-relay-has-no-cap.md)
- [N-close3: with a long retention, a cut-off upstream's follower still called headers missing](bug-N-close3-a-long-retention-undoes-the-doubt.md)
- [N-close4: a follower whose chain waits never learnt that its upstream was cut off](bug-N-close4-a-waiting-follower-never-learns-of-a-cut.md)
- [N-final1: a long pause was taken for a short cut](bug-N-final1-a-pause-was-taken-for-a-short-cut.md)
- [N-final2: a link that is not named in the directory's path is pointed back unnoticed (narrowed)](bug-N-final2-a-link-outside-the-path.md)
- [N-final3: behind NAT, blocks over a lowered limit were saved twice](bug-N-final3-larger-blocks-are-saved-twice.md)
- [N-shelf3: clients' fetches used up the ten minutes for strays](bug-N-shelf3-a-replay-used-up-the-strays-time.md)
- [N-sign8: two upstreams that had sought a block for a follower did not get it for their own clients](bug-N-sign8-two-carriers-never-got-a-block.md)
- [N-final4: a long list from behind NAT hid the supplied blocks at its end](bug-N-final4-a-long-hidden-list-hides-supplied-blocks.md)
- [N-end1: a long list from behind NAT hid the supplied blocks from an emptied node](bug-N-end1-a-long-hidden-list-at-an-emptied-node.md)
- [N-end2: with told slots, a pause is taken for a cut of no slots](bug-N-end2-a-pause-with-told-slots.md)
- [N-hist21: custody that had just been confirmed was not listed after a leap](bug-N-hist21-custody-unlisted-after-a-leap.md)
- [N-end3: with very short slots, the passes after a pause never reach its slots](bug-N-end3-passes-that-never-reach-a-pause.md)
- [N-alias1: a node dropped every piece of a block that it had asked for, and called it missing](bug-N-alias1-a-block-was-announced-only-once.md)
- [N-gate1: a validator behind NAT that kept half of its links did not see a cut](bug-N-gate1-half-of-the-links-hid-a-cut.md)
- [N-gate2: one stale upstream let a stale follower call headers missing](bug-N-gate2-a-stale-upstream-hid-a-lacking-set.md)
- [N-gate3: the Go client gave up on an answer that was cut short, and a pause of the node cut it](bug-N-gate3-an-answer-cut-short-was-not-asked-again.md)
- [N-gate4: a follower lacks the rounds that it missed and was never named (narrowed)](bug-N-gate4-a-follower-lacks-unnamed-rounds.md)
- [N-gate5: behind NAT, a lister that has gone holds up a refill for minutes](bug-N-gate5-a-hidden-lister-that-has-gone.md)
- [N-hist22: nothing tries a disk that has failed](bug-N-hist22-nothing-tries-a-disk-that-has-failed.md)
- [N-lock1: followers of each other never learnt that their validator was cut off](bug-N-lock1-followers-of-each-other-hid-a-cut.md)
- [N-lock2: a pause of just ten seconds still cut an answer](bug-N-lock2-a-pause-of-just-ten-seconds.md)
- [N-lock3: one stale upstream let a follower with a low limit call headers missing](bug-N-lock3-a-stale-upstream-hid-a-low-limit.md)
- [N-lock4: a pause of the node failed uploads, and the Go client did not repeat them](bug-N-lock4-a-pause-of-the-node-failed-uploads.md)
- [N-lock5: a follower called a backlog expired between two of its blocks](bug-N-lock5-expired-between-two-blocks.md)
- [N-lock6: a long backlog at a follower delays expired](bug-N-lock6-a-backlog-delays-expired.md)
- [N-lock7: in a chain's first slots a follower never learns of a cut](bug-N-lock7-a-cut-in-the-first-slots.md)
- [N-lock8: behind NAT, two lagging links pass for a cut](bug-N-lock8-lagging-links-pass-for-a-cut.md)
- [N-marrow1: a block whose slot expired during its fetch was unlisted after its custody event](bug-N-marrow1-a-block-that-expired-in-its-fetch.md)
- [N-marrow2: with very short slots by the clock, leavers were shut out within their ten minutes](bug-N-marrow2-short-slots-shut-leavers-out-early.md)
- [N-marrow3: a restarted node called a block expired without asking its set](bug-N-marrow3-a-young-process-left-a-set-unasked.md)
- [N-marrow4: restarted leavers shut each other out, and emptying them lost blocks](bug-N-marrow4-restarted-leavers-shut-each-other-out.md)
- [N-marrow5: gets that named the slot starved their own fetches](bug-N-marrow5-gets-starved-their-own-fetches.md)
- [N-marrow6: a holder whose answer was held up was taken for silent](bug-N-marrow6-a-slow-holder-was-taken-for-silent.md)
- [N-moor1: a node that lost its directory while it ran gave up on a slow disk](bug-N-moor1-a-running-node-gave-up-on-a-slow-disk.md)
- [N-moor2: after a leap, a chain's only validator stopped before it had saved its block](bug-N-moor2-a-leap-before-a-sole-validators-stop.md)
- [N-moor4: beside two slow disks, an emptied node never got a healthy proposer's blocks](bug-N-moor4-slow-disks-hid-a-healthy-proposer.md)
- [N-steady1: a younger get could lose its place before an older one](bug-N-steady1-a-younger-get-lost-its-place-first.md)
- [N-weir1: restarted leavers called the current set's blocks missing](bug-N-weir1-leavers-vouched-for-each-other.md)
- [N-weir2: a stayer that was emptied and restarted shuts out an emptied leaver](bug-N-weir2-a-stayer-shuts-out-an-emptied-leaver.md)
- [N-weir3: a short pause on a very fast chain is not taken for a cut](bug-N-weir3-a-short-pause-on-a-very-fast-chain.md)
- [N-yard1: a chain's only validator stopped before it had saved its block](bug-N-yard1-a-sole-validator-stopped-at-once.md)
- [N-yard2: a lister with a slow disk passed for a liar](bug-N-yard2-a-slow-disk-passed-for-a-liar.md)
- [N-yard3: above 128 validators, an emptied node was ready without its supplied blocks (narrowed)](bug-N-yard3-a-large-set-lost-supplied-blocks.md)
- [N-brim1: a validator never got a block whose record had expired there](bug-N-brim1-an-alias-went-with-an-expired-record.md)
- [N-brim2: a follower does not call an incomplete block expired](bug-N-brim2-an-incomplete-block-is-never-expired.md)
- [N-moor3: a slow disk behind NAT is given up](bug-N-moor3-a-slow-disk-behind-nat.md)
- [N-moor5: a disk that is slower still is given up](bug-N-moor5-a-disk-that-is-slower-still.md)
- [N-rim1: an emptied node of a large set skips those that it asks during its own outage](bug-N-rim1-an-outage-during-the-canvass.md)
- [N-steady2: on starved hosts, a search behind NAT can miss its 12 s](bug-N-steady2-a-search-behind-nat-on-starved-hosts.md)
- [N-rim2: in a large set, a refill of many validators' supplied blocks crawls](bug-N-rim2-a-large-refill-crawls.md)
- [N-rim3: in a large set, a node that loses its directory while it runs asks only its links](bug-N-rim3-a-large-set-and-a-directory-deleted-live.md)

## Found at `2e02cc78`, and since

- [L24: a replay that read its blocks had a supplied block deleted early](bug-L24-a-replay-dates-a-pin-anew.md)
- [L25: the upgrade dropped a pin's slot](bug-L25-the-upgrade-drops-a-pins-slot.md)
- [L26: a supply's wait for its sync came off its retention](bug-L26-a-slow-sync-counts-as-age.md)
- [L27: a drain forgets a block whose bytes are published again](bug-L27-a-drain-forgets-repeated-bytes.md)
- [L28: a node that lacks a set drains to validators that have left](bug-L28-a-drain-to-leavers.md)
- [L29: a drain after a false slot hands nothing over](bug-L29-a-drain-after-a-false-slot.md)
- [L30: peers confirm a longer term than they keep](bug-L30-peers-confirm-more-than-they-keep.md)
- [L31: a peer confirms a drain without reading its copy](bug-L31-a-drain-trusts-a-damaged-copy.md)
- [L32: `safe_to_wipe` stands after the confirmers' disks have died](bug-L32-safe-to-wipe-outlives-its-confirmers.md)
- [L33: a wiped node on a fast chain drops the records of its supplies](bug-L33-a-wiped-node-drops-pin-records.md)
- [L33: a wiped rich node was ready without a fast chain's blocks](bug-L33-blocks-on-one-peers-word.md)
- [L34: a wiped node skipped the end of a long list](bug-L34-a-full-table-of-candidates.md)
- [L35: a node with a part of a supplied block is ready](bug-L35-ready-with-part-of-a-supply.md)
- [L36: a false jump deletes blocks if the set names its last slot](bug-L36-a-false-jump-past-a-last-slot.md)
- [L37: one failed read deleted a compacted supply](bug-L37-a-failed-read-deletes-a-compacted-supply.md)
- [L38: an unsynced pin replaced a confirmed one](bug-L38-an-unsynced-pin-replaces-a-confirmed-one.md)
- [L39: a compaction dropped the good copy of a repaired chunk](bug-L39-a-compaction-drops-the-good-copy.md)
- [L40: a probe of the disk replaced a pin with an older one](bug-L40-a-probe-replaces-a-pin.md)
- [L41: a cut tail with no chunks cost a whole block](bug-L41-a-cut-tail-costs-a-whole-block.md)
- [L42: a failed read of `slots` ended a supply early](bug-L42-unread-slots-end-a-supply-early.md)
- [L43: a Simplex archive that is opened twice loses blocks](bug-L43-an-archive-opened-twice.md)
- [L44: one start with a shorter retention deleted a confirmed supply](bug-L44-a-shorter-retention-deletes-a-supply.md)
- [L45: a restored node deleted the only copy before it had asked its keepers](bug-L45-a-restored-node-deletes-before-it-asks.md)
- [L46: a wiped node never took back the blocks that it had drained to a joiner](bug-L46-a-wiped-node-forgets-blocks-drained-to-a-joiner.md)
- [L47: a start that counted only slots deleted blocks promised for ten minutes](bug-L47-a-start-that-counts-only-slots.md)
- [L48: format 5 was written under the identity of format 4](bug-L48-new-segments-under-an-old-identity.md)
- [L50: a drain gave up a supply from before the retention was lowered](bug-L50-a-drain-forgets-a-longer-retention.md)
- [L51: a drain counts confirmers whose disks have died](bug-L51-a-drain-counts-confirmers-whose-disks-have-died.md)
- [L52: replaced disks lose a block of a named proposer](bug-L52-replaced-disks-lose-a-block-of-a-named-proposer.md)
- [L53: a node with two thirds of the stake was ready with an unrecorded supply](bug-L53-a-rich-node-is-ready-with-an-unrecorded-supply.md)
- [L55: peers confirmed a drain for more slots than they kept the block](bug-L55-peers-confirm-more-slots-than-they-keep.md)
- [L56: a new disk forgot a supply from before the retention was lowered](bug-L56-a-new-disk-forgets-an-earlier-supply.md)
- [L57: a drain gave up a supply that was promised for ten minutes](bug-L57-a-drain-gives-up-ten-minutes.md)
- [L58: a lowered retention ended the service of certified blocks](bug-L58-a-lower-retention-ends-service.md)
- [L59: a node on a slow new disk was ready without its supplies](bug-L59-a-slow-new-disk-is-ready-early.md)
- [L60: a drain forgot its debts at its peers' false slot](bug-L60-a-drain-forgets-at-a-false-slot.md)
- [L61: replaced disks lost the blocks of a longer retention](bug-L61-new-disks-lose-earlier-blocks.md)
- [L62: a disk that was lost as the retention was lowered forgot its supply](bug-L62-a-disk-lost-at-the-lowering.md)
- [L63: disks that were replaced soon after a lowered retention lost its blocks](bug-L63-disks-that-are-replaced-soon-after-a-lowered-retention-lose-its-blocks.md)
- [L64: disks that were replaced as the retention was lowered lost its blocks](bug-L64-disks-replaced-as-the-retention-is-lowered.md)
- [L65: a retention that was lowered at the upgrade deleted confirmed blocks](bug-L65-a-retention-lowered-at-the-upgrade.md)
- [L66: a supply in a cut was forgotten with the disk](bug-L66-a-supply-in-a-cut.md)
- [L67: a supply counted from a slot that the chain had long left](bug-L67-a-supply-in-an-untold-slot.md)
- [L68: a drain cut the term of a supply that named a slot far ahead](bug-L68-a-drain-cuts-a-named-slot.md)
- [L69: a disk that was lost just after a supply forgot its named slot](bug-L69-a-lost-disk-forgets-a-named-slot.md)
- [L70: a withdrawal deleted the right set at other nodes](bug-L70-a-withdrawal-deletes-the-right-set.md)
- [L71: a drain cut a named slot that only its own node was told](bug-L71-a-drain-cuts-a-slot-that-one-node-was-told.md)
- [L72: one earlier restart lets an upgrade delete confirmed blocks](bug-L72-one-earlier-restart-lets-an-upgrade-delete-confirmed-blocks.md)
- [K1: a wiped node was ready before it had read its peers' lists](bug-K1-ready-by-a-timeout.md)
- [K2: a wiped node of a large set was ready with no custody](bug-K2-ready-with-no-custody-in-a-large-set.md)
- [K3: keepers acknowledge a pin that they have not written, and deny one that they cannot read](bug-K3-keepers-acknowledge-unwritten-pins.md)
- [K4: a restored node never takes back bytes that it once deleted](bug-K4-an-old-tombstone.md)
- [K5: nodes were ready without the blocks of a partition](bug-K5-ready-after-a-partition.md)
- [K6: a node that could not read its disk was ready](bug-K6-ready-with-an-unread-disk.md)
- [K7: a recent leaver confirms a supply that nobody can fetch](bug-K7-a-leavers-supply.md)
- [K8: a node that restarts beside its spare serves nothing that it has confirmed](bug-K8-a-standby-serves-nothing.md)
- [K9: a spare confirmed a supply that nobody could fetch](bug-K9-a-spare-confirms-a-supply.md)
- [K10: a wiped node that got its set late was ready without its custody](bug-K10-a-late-set-after-a-wipe.md)
- [K11: supplies on a standby were called missing](bug-K11-a-standbys-supplies-are-missing.md)
- [K12: a certified block on a standby was called abandoned](bug-K12-a-standbys-block-is-abandoned.md)
- [K13: a wiped leaver forgets a repeated block](bug-K13-a-wiped-leaver-forgets-a-repeated-block.md)
- [K14: a validator confirmed a supply after its set's last slot](bug-K14-a-supply-after-the-last-slot.md)
- [K15: an outvoted leaver confirmed a supply](bug-K15-a-supply-at-an-outvoted-leaver.md)
- [K16: a lower retention shut out a leaver that still owed a supply](bug-K16-a-lower-retention-shuts-out-a-leaver.md)
- [K17: a leaver whose chain lagged confirmed a supply](bug-K17-a-lagging-leavers-supply.md)
- [K18: replaced disks shut out a leaver that owed a longer supply](bug-K18-replaced-disks-shut-out-a-leaver.md)
- [K19: a lower retention shut out a leaver whose set was not in memory](bug-K19-a-leavers-set-is-not-in-memory.md)
- [K20: a spell of loss leaves a node's supplies out of reach](bug-K20-a-spell-of-loss-stalls-supplies.md)
- [K21: a frequent proposer stays unready after a cut](bug-K21-a-frequent-proposer-stays-unready-after-a-cut.md)
- [K22: after a lowered size limit, a new follower never takes a larger block](bug-K22-a-follower-never-takes-a-larger-block.md)
- [S1: a spare signed the slot that its twin had just signed or streamed](bug-S1-a-spare-signs-its-twins-slot.md)
- [S2: a process had a quorum before it met its twin](bug-S2-two-quorums-of-one-key.md)
- [S3: a host that woke from a suspend signed its spare's slot](bug-S3-a-suspend-was-no-pause.md)
- [S4: twins that a partition parted both signed](bug-S4-twins-across-a-partition.md)
- [S5: a sample let an emptied key sign a certified slot again](bug-S5-a-sample-freed-a-certified-slot.md)
- [S6: an emptied validator that had been alone signed before it asked its peers](bug-S6-a-founder-asked-nobody.md)
- [S7: a witness with a gap said that its record was complete](bug-S7-a-witness-with-a-gap.md)
- [S8: streams skipped `Store::reserve`](bug-S8-streams-skipped-the-store.md)
- [S9: a clock that leapt and returned freed a streamed slot](bug-S9-a-leaping-clock-freed-a-streamed-slot.md)
- [S10: a lost guard forgot the roots that it read late](bug-S10-a-lost-guard-with-unread-roots.md)
- [S11: witnesses that restarted forgot a header](bug-S11-witnesses-forgot-a-header.md)
- [S12: voters that restarted gave a slot to both twins](bug-S12-a-vote-in-a-guessed-slot.md)
- [S13: a spare that restarted said that it had missed nothing](bug-S13-a-spare-forgot-its-standby.md)
- [S14: a witness that returned after its spare said that it had missed nothing](bug-S14-a-witness-returned-after-its-spare.md)
- [S15: a spare signed over a stream that was begun before the two met](bug-S15-a-spare-signed-over-an-early-stream.md)
- [S16: a spare that started during a partition signed beside its twin](bug-S16-a-spare-that-started-in-a-partition.md)
- [S17: a restart forgot the twin, and signed its slot](bug-S17-a-restart-forgot-the-twin.md)
- [S18: another validator's spare let both twins sign](bug-S18-a-voter-with-a-spare.md)
- [S19: voters whose chains replayed gave a slot to both twins](bug-S19-voters-that-replay.md)
- [S20: in a large set, a spare that started in a minority signed beside its twin](bug-S20-a-lease-that-nobody-granted.md)
- [S21: a copy of a running node's files was taken for its heir](bug-S21-a-copy-was-an-heir.md)
- [S24: a second short partition lets both twins sign](bug-S24-a-second-short-partition-lets-both-twins-sign.md)
- [S25: a backup that is restored in place signs again](bug-S25-a-backup-that-is-restored-in-place-signs-again.md)
- [S26: a peer that was down lets a backup sign again](bug-S26-a-peer-that-was-down-lets-a-backup-sign-again.md)
- [S27: a new host ignores a voter that withholds its slot](bug-S27-a-new-host-ignores-a-voter-that-withholds-its-slot.md)
- [S28: a large set's backup signs beside its original](bug-S28-a-large-sets-backup-signs-beside-its-original.md)
- [S29: voters that are told their slot late give it twice](bug-S29-voters-that-are-told-their-slot-late-give-it-twice.md)
- [S30: spares that restart in a partition grant each other their keys](bug-S30-spares-that-restart-in-a-partition-grant-each-other-their-keys.md)
- [S31: hosts that returned in a partition signed beside their spares](bug-S31-returning-hosts-signed-beside-their-spares.md)
- [S32: a large set's backup signed once it was restarted](bug-S32-a-large-sets-backup-signed-after-a-restart.md)
- [S33: a large set's old host signed a slot again after a move](bug-S33-a-large-sets-old-host-signed-again.md)
- [S34: a third spare let returning hosts sign beside their own](bug-S34-a-third-spare-let-returning-hosts-sign.md)
- [S35: hosts that stopped while their spares were down signed beside them](bug-S35-hosts-that-stopped-without-their-spares-signed.md)
- [S36: hosts whose spares were stopped cleanly sign beside them](bug-S36-sole-hosts-sign-beside-their-spares.md)
- [S37: spares that start first at the upgrade sign a told slot again](bug-S37-upgraded-spares-sign-again.md)
- [S38: a voter that lost its disk let a new host sign beside the old one](bug-S38-a-voter-forgets-a-lease.md)
- [S39: a backup that was copied over the old files signed a slot again](bug-S39-a-backup-is-copied-over-the-old-files.md)
- [S40: a clean stop on an overwritten backup frees a signed slot](bug-S40-a-clean-stop-frees-an-overwritten-slot.md)
- [S41: a former spare does not wait for a forgotten lease](bug-S41-a-former-spare-does-not-wait-for-a-forgotten-lease.md)
- [W34: a node that missed a named round says that it had no block](bug-W34-a-missed-round-had-no-block.md)
- [W35: a fast chain's slot is called expired while its block is owed](bug-W35-a-fast-chains-slot-was-expired.md)
- [W36: a fast chain's block of a node's downtime has no certificate](bug-W36-no-certificate-for-a-copy.md)
- [W37: a large set's minority called a certified block expired](bug-W37-expired-in-a-large-sets-minority.md)
- [W38: a cut-off site of a large set denied a certified block](bug-W38-a-cut-off-site-denies-a-block.md)
- [W39: a node that was behind gave a root's older header](bug-W39-an-older-header.md)
- [W40: a node whose clock is ahead is ready, and denies live blocks](bug-W40-a-clock-ahead-denied-live-blocks.md)
- [W41: a paused node denied a block that was certified meanwhile](bug-W41-a-denial-after-a-pause.md)
- [W42: readers were told that certified blocks were abandoned](bug-W42-abandoned-by-one-list.md)
- [W43: a stream that ended in time was called abandoned](bug-W43-a-timely-stream-is-abandoned.md)
- [W44: a retained block was called expired](bug-W44-expired-on-a-doubtful-denial.md)
- [W45: a node that had not caught up judged certificates by an old set](bug-W45-certificates-judged-by-an-old-set.md)
- [W46: a node that lacked a retained or computed set denied its blocks](bug-W46-ready-without-a-retained-set.md)
- [W47: a node gave a stored certificate that its own set refused](bug-W47-a-void-certificate-is-given.md)
- [W48: a corrected region makes earlier aggregates look forged](bug-W48-a-corrected-region-makes-aggregates-forged.md)
- [W49: a roster that is cut short](bug-W49-a-roster-that-is-cut-short.md)
- [W50: a refused reload takes an epoch](bug-W50-a-refused-reload-takes-an-epoch.md)
- [W51: a certified block raises no `available`](bug-W51-no-verdict-after-a-stall.md)
- [W52: a certified third root is not listed](bug-W52-a-certified-third-root.md)
- [W53: a restart clears the mark of an equivocator](bug-W53-a-restart-forgot-an-equivocator.md)
- [W54: claims that nobody signed](bug-W54-claims-that-nobody-signed.md)
- [W55: `/custody` is empty after a clock has gone back and is put right](bug-W55-custody-after-a-clock-returns.md)
- [W56: `/custody` named a slot that the disk did not keep, or slot 0](bug-W56-custody-names-a-false-slot.md)
- [W57: a failed write or read of the tombstones turned *expired* into *missing*](bug-W57-lost-tombstones-turn-expired-into-missing.md)
- [W58: `next_turn` named a slot that a broken stream had used up](bug-W58-next-turn-named-a-used-slot.md)
- [W59: Python reports a stream's refusal as a broken connection](bug-W59-a-refused-stream-in-python.md)
- [W59: the cli calls a refusal a dead node](bug-W59-the-cli-calls-a-refusal-a-dead-node.md)
- [W60: `lagged` counts as lost events that then arrive](bug-W60-lagged-counts-events-that-arrive.md)
- [W61: one failed publish left a fault until the next turn](bug-W61-a-failed-publish-stays-a-fault.md)
- [W62: the CometBFT example reports a fork when a block keeps to the advice](bug-W62-a-short-payload-is-called-a-fork.md)
- [W63: joiners or leavers that heard only each other denied blocks](bug-W63-outsiders-confirm-each-other.md)
- [W64: a ready joiner or leaver denied recent blocks](bug-W64-outsiders-deny-recent-blocks.md)
- [W65: a new set denied the last one's blocks](bug-W65-a-new-set-denies-the-last-ones-blocks.md)
- [W66: a node with a lower `max_block_bytes` denies a certified block](bug-W66-a-lower-limit-denied-a-block.md)
- [W67: a raised retention turns expired blocks into missing ones](bug-W67-a-raised-retention.md)
- [W68: a restarted node lists no block for its oldest slots](bug-W68-the-oldest-slots-were-empty.md)
- [W69: a node that is given a set two minutes late denies its blocks](bug-W69-a-set-two-minutes-late.md)
- [W70: a cut-off proposer's block is called abandoned](bug-W70-a-silent-proposers-block-is-called-abandoned.md)
- [W71: a repeated publish was out of turn after a restart](bug-W71-a-repeated-publish-was-out-of-turn.md)
- [W72: a node calls a block missing whose lane it has confirmed](bug-W72-a-held-lane-is-called-missing.md)
- [W73: a node gathers a certificate for a proposer that a late set has removed](bug-W73-a-removed-proposer-was-certified.md)
- [W74: a node forgot or ignored a set that its peers had named](bug-W74-a-named-set-is-forgotten.md)
- [W75: signers that lacked the new set made a certificate](bug-W75-signers-of-an-earlier-set.md)
- [W76: a block was called missing if its holder was not at its address](bug-W76-holders-off-their-address.md)
- [W77: a new disk stretched its first set over expired ones](bug-W77-an-expired-set-is-stretched.md)
- [W78: a follower that lacked a set called a true certificate forged](bug-W78-a-follower-judges-by-an-old-set.md)
- [W79: a forked Python client gives another root's block](bug-W79-a-forked-python-client.md)
- [W80: a reader beyond the memory limit](bug-W80-a-reader-beyond-the-memory-limit.md)
- [W81: a sole validator reports a backlog](bug-W81-a-sole-validators-backlog.md)
- [W82: a backup brings back a withdrawn epoch](bug-W82-a-backup-brings-back-a-withdrawn-epoch.md)
- [W83: a reload takes a foreign epoch](bug-W83-a-reload-takes-a-foreign-epoch.md)
- [W84: followers and nodes behind NAT did not hear of a set that they lacked](bug-W84-missed-sets-at-followers-and-behind-nat.md)
- [W85: a paused node judged certificates of the slots that it had slept through](bug-W85-a-paused-node-judges-later-slots.md)
- [W86: the last node to raise its retention called slots expired that it held](bug-W86-held-slots-called-expired.md)
- [W88: a node that was away calls an expired block abandoned](bug-W88-a-node-that-was-away-calls-an-expired-block-abandoned.md)
- [W89: a restarted sole validator calls expired blocks abandoned](bug-W89-a-restarted-sole-validator-calls-expired-blocks-abandoned.md)
- [W90: a lying upstream gives a follower's reader another block](bug-W90-a-lying-upstream-gives-a-reader-another-block.md)
- [W91: a cut in a set's last slot makes the next set deny its block](bug-W91-a-cut-in-a-sets-last-slot.md)
- [W92: joiners vouch for a set whose headers they do not list](bug-W92-joiners-vouch-for-an-old-set.md)
- [W93: a follower behind a leaver denies recent blocks](bug-W93-a-follower-behind-a-leaver.md)
- [W94: a follower goes by a cut-off upstream while the other refills](bug-W94-a-follower-goes-by-a-cut-off-upstream.md)
- [W95: a wiped signer completes a quorum that denies its block](bug-W95-a-wiped-signer-completes-a-quorum.md)
- [W96: behind NAT, one liar's list stands for a quorum](bug-W96-one-liars-list-behind-nat.md)
- [W97: a node that was told a false slot calls live blocks abandoned](bug-W97-a-false-slot-denies-live-blocks.md)
- [W98: a wiped validator with 70% denies a header that its peers list](bug-W98-a-rich-wiped-validator-denies-a-header.md)
- [W99: a node behind NAT denies the blocks of its downtime](bug-W99-a-node-behind-nat-denies-its-downtime.md)
- [W100: a node behind NAT whose clock is ahead denies live blocks](bug-W100-a-clock-ahead-behind-nat.md)
- [W101: a node that was away before a raised retention denies expired blocks](bug-W101-away-before-a-raised-retention.md)
- [W102: a fast chain's certified blocks raise no `available`](bug-W102-an-outrun-block-has-no-events.md)
- [W103: a Go stream that reached no node ate the start of its block](bug-W103-a-go-stream-eats-the-start-of-its-block.md)
- [W104: a roster that is cut in its first epoch](bug-W104-a-roster-cut-in-its-first-epoch.md)
- [W105: a refusal looks like a broken connection](bug-W105-a-refusal-looks-like-a-broken-connection.md)
- [W106: a late node keeps a mistyped set](bug-W106-a-late-node-keeps-a-mistyped-set.md)
- [W107: a follower gives a root's older header while an upstream is down](bug-W107-a-follower-gives-an-older-header.md)
- [W108: a joiner denies or withholds the old set's named blocks (also W129)](bug-W108-a-joiner-drops-named-headers.md)
- [W109: a fast chain's joiner calls retained blocks expired](bug-W109-a-fast-chains-joiner-says-expired.md)
- [W110: a follower denies the blocks that its upstream has yet to fetch](bug-W110-a-follower-denies-unfetched-blocks.md)
- [W111: a follower's follower denies a named block that it holds](bug-W111-a-followers-follower-denies-a-block.md)
- [W112: a validator that skips a round denies its block](bug-W112-a-skipped-round-is-denied.md)
- [W114: lists from before a round rule out its header (also W113, W122)](bug-W114-old-lists-rule-out-a-header.md)
- [W115: a joiner denies the old set's last blocks as its own set begins](bug-W115-a-joiner-denies-the-last-blocks.md)
- [W116: a follower calls a round abandoned that its upstream skipped](bug-W116-a-follower-abandons-a-skipped-round.md)
- [W117: a lagging proposer certifies a block that was called abandoned](bug-W117-a-lagging-proposer.md)
- [W118: a restarted node has no set for a retained certificate](bug-W118-a-restarted-node-has-no-set-for-a-retained-certificate.md)
- [W119: after a restart, a fast chain's empty slot is called expired](bug-W119-an-empty-slot-is-called-expired.md)
- [W120: a round that is listed early raises no `available`](bug-W120-an-early-round-raises-no-available.md)
- [W121: in a large set, those that skip a round call its block abandoned](bug-W121-a-large-set-abandons-a-skipped-round.md)
- [W123: a cut ends verifying by a retained set](bug-W123-a-cut-ends-verifying-by-a-retained-set.md)
- [W124: a wiped node hides a header by an older set](bug-W124-a-wiped-node-hides-a-header-by-an-older-set.md)
- [W125: a roster without its past denies blocks](bug-W125-a-roster-without-its-past-denies-blocks.md)
- [W126: a wiped node denies a named header](bug-W126-a-wiped-node-denies-a-named-header.md)
- [W127: a failed Go stream reads on](bug-W127-a-failed-go-stream-reads-on.md)
- [W128: a leaver denies a header to a call for its certificate](bug-W128-a-leaver-denies-a-header-to-a-certificate-call.md)
- [W130: a validator with 70% accepts an unnamed header on its only peer's word](bug-W130-a-rich-validator-takes-a-liars-header.md)
- [W131: a node that was away denied a block of a longer retention](bug-W131-an-earlier-block-is-denied.md)
- [W132: a second start makes a wiped signer vouch against its block](bug-W132-a-second-start-makes-a-wiped-signer-vouch.md)
- [W133: a reader that knows no proposer calls a cut-off one's block abandoned](bug-W133-a-reader-that-knows-no-proposer-calls-a.md)
- [W134: a spare says that its cut-off twin had no block](bug-W134-a-spare-says-that-its-cutoff-twin-had.md)
- [W135: a cut in mid-stream is called abandoned](bug-W135-a-cut-in-mid-stream-is-called-abandoned.md)
- [W136: behind NAT, a liar's link hides a cut for ten seconds](bug-W136-behind-nat-a-liars-link-hides-a-cut.md)
- [W137: a joiner that is asked while it starts answers from older lists](bug-W137-a-joiner-that-is-asked-while-it-starts.md)
- [W138: a signer's old or new disk hides the latest header](bug-W138-an-old-or-new-disk-hides-the-latest-header.md)
- [W139: a wiped proposer says that it had no block](bug-W139-a-wiped-proposer-says-that-it-had-no.md)
- [W140: a wiped node certifies by an older set](bug-W140-a-false-certificate-by-an-older-set.md)
- [W141: nodes vouch across a set that they lack](bug-W141-nodes-vouch-across-a-set-that-they-lack.md)
- [W142: a repeated block's certificate is denied](bug-W142-a-repeated-blocks-certificate-is-denied.md)
- [W143: a fast chain's wiped node calls a leaver's supply missing](bug-W143-a-wiped-node-calls-a-leavers-supply-missing.md)
- [W144: a rich validator verifies by no outrun set](bug-W144-a-rich-validator-has-no-set-after-a-restart.md)
- [W145: beyond 200 sets, a wiped node denies retained headers](bug-W145-a-wiped-node-denies-headers-beyond-200-sets.md)
- [W146: a failed Go stream reads on in a wrapped buffer](bug-W146-a-failed-go-stream-of-joined-buffers.md)
- [W147: Python streams other bytes than its source gives](bug-W147-python-streams-other-bytes.md)
- [W148: a returning node called a block of a longer retention expired](bug-W148-a-returning-node-calls-a-block-of-a-longer-retention-expired.md)
- [W149: a reader that names the proposer abandons a skipped round](bug-W149-a-reader-that-names-the-proposer-abandons-a-skipped-round.md)
- [W150: a rich validator denies what its spare has certified](bug-W150-a-rich-validator-denies-what-its-spare-has-certified.md)
- [W151: a wiped proposer that restarts says that it had no block](bug-W151-a-wiped-proposer-that-restarts-says-that-it-had-no-block.md)
- [W152: a follower of a leaver and a stalled validator denies headers](bug-W152-a-follower-of-a-leaver-and-a-stalled-validator-denies-headers.md)
- [W153: a raised retention revived deleted headers as missing blocks](bug-W153-a-raised-retention-revives-deleted-headers.md)
- [W154: replaced disks denied what had expired before a raised retention](bug-W154-replaced-disks-deny-what-had-expired.md)
- [W155: a retention that was raised at the upgrade denied expired blocks](bug-W155-a-retention-raised-at-the-upgrade.md)
- [W156: a follower with one upstream down denied a longer retention's blocks](bug-W156-a-follower-denies-a-longer-retentions-blocks.md)
- [W157: a joiner or leaver that is one slot off denies a header](bug-W157-a-joiner-or-leaver-one-slot-off-denies-a-header.md)
- [W158: a cancelled Go stream had half a block signed](bug-W158-a-cancelled-go-stream.md)
- [W159: a repeated publish was out of turn on a new disk](bug-W159-a-repeated-publish-was-out-of-turn.md)
- [W160: a node denies a header before it has noticed a cut](bug-W160-a-denial-just-after-a-cut.md)
- [W161: a replaced disk had no set for a longer retention's certificate](bug-W161-no-set-for-a-longer-term.md)
- [W162: a follower denies a longer retention's unnamed header](bug-W162-a-follower-denies-a-prolonged-unnamed-header.md)
- [W163: a node that is cut off in mid-block calls it missing](bug-W163-a-block-cut-off-half-way-is-called-missing.md)
- [W164: a node that gets only short packets denies headers](bug-W164-a-path-for-short-packets-only.md)
- [W165: by the clock, a replaced disk called an owed slot expired](bug-W165-a-replaced-disk-calls-an-owed-slot-expired.md)
- [W166: a new disk signed a block over an abandoned stream](bug-W166-a-new-disk-signed-over-a-stream.md)
- [W167: the last node to raise its retention called an empty slot expired](bug-W167-the-last-node-to-raise-its-retention.md)
- [W168: a plain upgrade called a retained supply's slot expired](bug-W168-a-plain-upgrade-calls-a-supply-expired.md)
- [W169: a backup brought back a chain's withdrawn epoch](bug-W169-a-withdrawn-epoch-by-other-routes.md)
- [W170: a restarted proposer publishes in a slot that it called unused](bug-W170-a-proposer-forgets-its-word.md)
- [W171: a host that returns calls its spare's block abandoned](bug-W171-a-host-speaks-for-its-spares-slots.md)
- [W172: the current slot's certificate is denied just after a cut](bug-W172-a-certificate-is-denied-just-after-a-cut.md)
- [W173: the first of two broken streams is never abandoned](bug-W173-the-first-of-two-broken-streams-is-missing.md)
- [W174: after a false jump no empty slot is abandoned](bug-W174-no-word-after-a-false-jump.md)
- [W175: many readers at once are told *missing* of empty slots](bug-W175-many-readers-are-told-missing.md)
- [W176: a wiped signer hides the latest header](bug-W176-a-wiped-signer-hides-the-latest-header.md)
- [W177: a new host with no grant calls the old host's blocks abandoned](bug-W177-a-host-with-no-grant-gives-its-word.md)
- [W178: a validator behind NAT denies a header just after a cut](bug-W178-a-denial-behind-nat-just-after-a-cut.md)
- [W179: a wiped proposer calls the chain's first block abandoned](bug-W179-a-wiped-proposer-abandons-the-first-block.md)
- [W180: an outvoted node called a true certificate forged](bug-W180-an-outvoted-node-verifies.md)
- [W181: a backup brings back the first of two withdrawn epochs](bug-W181-the-first-of-two-withdrawn-epochs.md)
- [W182: a replay listed a deleted block's slot as empty](bug-W182-a-replay-lists-a-deleted-slot-as-empty.md)
- [W183: a clean move frees a round whose stream was withdrawn](bug-W183-a-move-frees-a-withdrawn-round.md)
- [W184: a keeper's downtime turns an expired supply into a missing one](bug-W184-a-keepers-downtime-revives-a-supply.md)
- [W185: a node that loses packets calls a block missing whose chunks it has confirmed](bug-W185-loss-makes-an-owed-block-missing.md)
- [W186: a node that gets only short packets gives a root's older header](bug-W186-short-packets-leave-an-older-header.md)
- [W187: after the upgrade, replaced disks deny a named proposer's block](bug-W187-upgraded-copies-deny-a-named-block.md)
- [W188: bytes that a cut-off proposer has just published again are called expired](bug-W188-republished-bytes-are-called-expired.md)
- [W189: a clock that steps back lets a proposer use a slot that it called unused](bug-W189-a-clock-step-reopens-an-unused-slot.md)
- [W190: a follower denies a certified header while its upstream's chain lags](bug-W190-a-lagging-upstream-hides-a-header.md)
- [W191: a follower denies certified blocks while its upstream gets only short packets](bug-W191-a-narrow-upstream-hides-headers.md)
- [W192: spares that start before their twins deny a certified block](bug-W192-spares-deny-a-certified-block.md)
- [W193: a proposer that lost its disk forgets its word](bug-W193-a-lost-disk-forgets-its-word.md)
- [W194: a follower whose chain lags denies a certified header](bug-W194-a-lagging-follower-denies-a-header.md)
- [W195: the handle listed chunks whose file had just gone](bug-W195-the-handle-lists-chunks-that-have-gone.md)
- [W196: a proposer whose root never reached its disk says that it had no block](bug-W196-an-unwritten-root-is-taken-for-no-block.md)
- [W197: spares in a partition certify a block that their twins deny](bug-W197-spares-sign-receipts-in-a-partition.md)
- [W198: a follower with one upstream down tells readers missing of a block that it holds](bug-W198-a-followers-readers-miss-a-held-block.md)
- [W199: a repeated publish of the last round is out of turn on a new disk](bug-W199-a-past-round-is-out-of-turn-on-a-new-disk.md)
- [W200: a large set's minority denies a header just after a cut](bug-W200-a-large-sets-minority-denies-a-header.md)
- [W201: a backup from mid-stream says that the slot has no block](bug-W201-a-backup-from-mid-stream-denies-its-block.md)
- [W202: twins that return after a takeover deny their spares' certified block](bug-W202-returning-twins-deny-a-certified-block.md)
- [W203: a failed start hides a wipe](bug-W203-a-failed-start-hides-a-wipe.md)
- [W204: restarts before the upgrade make retained slots expired](bug-W204-restarts-before-the-upgrade-make-retained-slots-expired.md)
- [W205: backups that are copied into their emptied directories deny a certified block](bug-W205-a-backup-in-the-same-directory.md)
- [W206: a deposed node certifies a block that its spare denies](bug-W206-a-deposed-node-certifies-a-block-that-its-spare-denies.md)
- [W207: a deposed node completes a quorum that denies its spare's block](bug-W207-a-deposed-node-completes-a-quorum-that-denies-its-spares-block.md)
- [W208: a disk that is put back denies what its replacement certified](bug-W208-a-disk-that-is-put-back-denies-what-its-replacement-certified.md)
- [C29: slices used up the aliases, and every node aborted](bug-C29-slices-use-up-the-aliases.md)
- [C30: a search for a certificate outlived its validator set](bug-C30-a-search-outlives-its-set.md)
- [C31: a large buffer started a pool of threads](bug-C31-a-buffer-starts-threads.md)
- [C32: a far header hung every node with a computed schedule](bug-C32-a-far-header-hangs-a-computed-schedule.md)
- [C33: an entry that passed its check got the whole set refused](bug-C33-a-checked-entry-gets-its-set-refused.md)
- [C34: a chain with short epochs halted at its 257th set](bug-C34-the-257th-set-halts-a-chain.md)
- [C35: items that were sent ahead silenced their proposer](bug-C35-items-silence-a-waiting-proposer.md)
- [C36: a waiting publish kept a restarted node from catching up](bug-C36-a-waiting-publish-held-back-dials.md)
- [C37: a restarted node never ended reading lists on a busy chain](bug-C37-a-list-without-end.md)
- [C38: concurrent transfers closed each other for ever](bug-C38-transfers-close-each-other.md)
- [C39: a drain never ends, though it is safe](bug-C39-a-drain-never-ends.md)
- [C40: a drain in a large set never asks enough validators](bug-C40-a-large-sets-drain.md)
- [C41: a disk that dies during a drain blocks that node's next drain](bug-C41-a-dead-drain-blocks-the-next.md)
- [C42: a new disk refuses the set in force](bug-C42-a-new-disk-refuses-the-set-in-force.md)
- [C43: `roster change` added no epoch after a last slot](bug-C43-no-epoch-after-a-last-slot.md)
- [C44: a liar's far header keeps a block on every disk for ever](bug-C44-a-liars-far-header.md)
- [C45: a delayed sealed datagram got its honest sender banned](bug-C45-a-delayed-datagram-bans-its-sender.md)
- [C46: liars' long receipts got a certificate's forwarder banned](bug-C46-long-receipts-ban-a-forwarder.md)
- [C47: one liar keeps a follower unready for ever](bug-C47-headers-for-the-last-slot.md)
- [C48: a keeper that replays one record keeps a node unready](bug-C48-a-replayed-pin-record.md)
- [C49: a liar's records of pins stall a node](bug-C49-pin-records-stall-a-node.md)
- [C50: a liar that says it drains keeps every block on disk](bug-C50-a-liar-drains-for-ever.md)
- [C51: a follower's wishes stall its validator](bug-C51-a-followers-wishes-stall-its-validator.md)
- [C52: a lying upstream keeps a follower from fetching](bug-C52-a-lying-upstream-keeps-a-follower-from-fetching.md)
- [C53: an equivocator's third block](bug-C53-an-equivocators-third-block.md)
- [C54: the read-only token keeps every block on disk](bug-C54-the-read-only-token-renewed-blocks.md)
- [C55: crafted certificates](bug-C55-crafted-certificates.md)
- [C56: a CometBFT validator stops for good after its sidecar's disk was full](bug-C56-cometbft-stops-at-a-full-disk.md)
- [C57: a CometBFT chain stalls if a payload takes over 5 s](bug-C57-cometbft-stalls-on-slow-links.md)
- [C58: a CometBFT validator cannot propose after its disk is replaced](bug-C58-cometbft-after-a-replaced-disk.md)
- [C59: the manual's sample for old blocks ends a chain whose disk is full](bug-C59-the-sample-for-old-blocks.md)
- [C60: a kept call on an idle runtime](bug-C60-a-kept-call-on-an-idle-runtime.md)
- [C61: read hangs at a silent node](bug-C61-read-hangs-at-a-silent-node.md)
- [C62: a secret from a pipe](bug-C62-a-secret-from-a-pipe.md)
- [C63: commands abort on full output](bug-C63-commands-abort-on-full-output.md)
- [C64: a pin that cannot get a slot keeps a drain from ending](bug-C64-an-undated-pin-stalls-a-drain.md)
- [C65: a spare that has confirmed nothing is never safe to wipe](bug-C65-a-spare-is-never-safe-to-wipe.md)
- [C66: Go's `Stream` outlasts its deadline and its node](bug-C66-a-go-stream-outlasts-its-node.md)
- [C67: CometBFT validators exit when they repair the same payload](bug-C67-two-writers-of-one-payload.md)
- [C68: a withdrawn set halted a validator behind NAT](bug-C68-a-withdrawn-set-halts-a-node-behind-nat.md)
- [C69: an emptied node of a fast chain waited for expired sets](bug-C69-waiting-for-expired-sets.md)
- [C70: an equivocator's own list delayed a wiped node](bug-C70-an-equivocator-delays-readiness.md)
- [C73: behind NAT, no header was given while 30% were offline](bug-C73-no-header-behind-nat.md)
- [C74: a follower of a new set gave no header of any slot](bug-C74-no-header-at-a-new-sets-follower.md)
- [C75: an outage halted a chain with rounds and spares](bug-C75-an-outage-halts-a-chain-with-spares.md)
- [C76: a vote ended with its link](bug-C76-a-vote-ended-with-its-link.md)
- [C77: a peer's takeover kept a restarted proposer from a later slot](bug-C77-a-gap-outlasted-its-slots.md)
- [C78: a takeover in a false slot disqualified a witness for good](bug-C78-a-gap-that-ends-in-a-false-slot.md)
- [C79: beside a spare, each told block waited for a tick](bug-C79-a-vote-waited-for-a-tick.md)
- [C80: one oversized header withholds the list of a live slot](bug-C80-one-oversized-header-withholds-the-list-of-a-live-slot.md)
- [C81: a standby ignores its upload ceiling](bug-C81-a-standby-ignores-its-upload-ceiling.md)
- [C84: an expired conflict fails every reload](bug-C84-an-expired-conflict-fails-every-reload.md)
- [C85: certificates of a far slot hold up true ones](bug-C85-certificates-of-a-far-slot-hold-up-true-ones.md)
- [C86: a roster from a pipe ends all reloads](bug-C86-a-roster-from-a-pipe-ends-all-reloads.md)
- [C87: a restarted node could not drain with two of five down](bug-C87-a-restarted-node-cannot-drain.md)
- [C88: a leaver whose chain had stopped was never safe to wipe](bug-C88-a-leaver-never-drains.md)
- [C89: a validator that is a quorum gives no header while alone](bug-C89-a-quorum-alone-gives-no-header.md)
- [C90: a Go stream waited to close its source](bug-C90-a-go-stream-waits-to-close-its-source.md)
- [C91: a validator behind NAT could not drain](bug-C91-no-drain-behind-nat.md)
- [C92: peers refused a node's third drain of bytes that were supplied again](bug-C92-a-third-drain-is-refused.md)
- [C93: a restarted proposer lost its turn beside a slow joiner](bug-C93-a-late-witness-was-never-asked.md)
- [C94: Python streams a file line by line](bug-C94-python-streams-a-file-by-lines.md)
- [C95: a drain waited though peers would keep its blocks as long](bug-C95-a-drain-waits-in-vain.md)
- [C96: a leaver with an undated supply was never safe to wipe](bug-C96-a-leavers-undated-supply.md)
- [C97: a new disk beside a dead validator leaves readers without a verdict](bug-C97-a-new-disk-beside-a-dead-validator-leaves.md)
- [C98: a follower never ends a round that only its proposer entered](bug-C98-a-follower-never-ends-a-round-that-only.md)
- [C99: with one of four down, an uncertified round never ends](bug-C99-with-one-of-four-down-an-uncertified-round.md)
- [C100: validators behind NAT stopped signing with 30% offline](bug-C100-no-lease-behind-nat.md)
- [C101: a takeover never ended where the voters had spares too](bug-C101-spares-waited-for-each-other.md)
- [C102: a rich validator with a new disk needed every peer](bug-C102-a-rich-validators-new-disk.md)
- [C103: a peer that had missed a new disk withheld a much later slot](bug-C103-a-peer-missed-a-new-disk.md)
- [C104: a full disk kept its peers from signing](bug-C104-a-full-disk-granted-nothing.md)
- [C105: a retired spare kept its key from signing after a restart](bug-C105-a-retired-spare.md)
- [C106: many starts with no network made a node a stranger to its disk](bug-C106-a-crash-loop.md)
- [C107: behind a relay with no stake, no validator was ready](bug-C107-a-relay-with-no-stake.md)
- [C108: a node refuses the outrun set that it asks for](bug-C108-a-node-refuses-the-set-that-it-asks-for.md)
- [C109: no takeover while small or open validators are down](bug-C109-no-takeover-while-small-or-open-validators-are-down.md)
- [C110: a peer's new disk halts a told chain](bug-C110-a-peers-new-disk-halts-a-told-chain.md)
- [C111: nested certificates take seventy times their size](bug-C111-nested-certificates-take-seventy-times-their-size.md)
- [C112: a key that moves in a stopped network refuses its told slot](bug-C112-a-key-that-moves-in-a-stopped-network-refuses-its-told-slot.md)
- [C113: a peer that missed a move withholds a later slot](bug-C113-a-peer-that-missed-a-move-withholds-a-later-slot.md)
- [C114: one peer's restart makes a new disk halt a large told chain](bug-C114-one-peers-restart-makes-a-new-disk-halt-a-large-told-chain.md)
- [C115: a round that only a few have entered never ends](bug-C115-a-round-that-only-a-few-have-entered-never-ends.md)
- [C116: a refused supply stopped the CometBFT example's events](bug-C116-a-refused-supply-blocks-the-example.md)
- [C117: a follower's reader never ends on an idle told chain](bug-C117-a-followers-reader-waits-on-an-idle-chain.md)
- [C118: a chain that replayed expired slots could not supply their blocks](bug-C118-a-replaying-chain-cannot-supply.md)
- [C119: a node that missed an epoch's end verified no certificate of its own set](bug-C119-a-laggard-verifies-nothing.md)
- [C120: a power cut cost a validator 22 s](bug-C120-a-power-cut-cost-22-seconds.md)
- [C121: a key that had met a spare lost a slot that began in an outage](bug-C121-a-spare-cost-a-slot-that-began-in-an-outage.md)
- [C122: a spare is never ready if half of the validators are behind NAT](bug-C122-a-spare-is-never-ready-beside-nat.md)
- [C123: validators that were restored together refused each other](bug-C123-restored-validators-refused-each-other.md)
- [C124: an early block cost a clean move later slots](bug-C124-an-early-block-cost-a-move-later-slots.md)
- [C125: a restart of all its peers cost a key with a spare its slot](bug-C125-a-restart-of-all-peers-cost-a-key-its-slot.md)
- [C126: the last node to stop lost its slot when its directory moved](bug-C126-the-last-node-to-stop-lost-its-slot.md)
- [C127: a new host waits beside a validator whose spare has crashed](bug-C127-a-new-host-waits-beside-a-silent-spare.md)
- [C128: peers that moved after their blocks cost a proposer its slot](bug-C128-moves-left-gaps-in-witnesses.md)
- [C129: a plain upgrade inferred a long retention, and stalled the drain](bug-C129-a-plain-upgrade-stalls-the-drain.md)
- [C130: two clean restarts withhold a certified block's header](bug-C130-restarts-withhold-a-header.md)
- [C131: one unready upstream makes a follower's denials take up to 10 s](bug-C131-a-followers-denials-take-ten-seconds.md)
- [C132: a key with a spare loses the told slot in which a joiner starts](bug-C132-a-joiner-costs-a-key-with-a-spare-a-slot.md)
- [C133: an early block cost a young chain later slots](bug-C133-an-early-block-halted-a-young-chain.md)
- [C134: restarted keys without their spares and a new host wait for each other](bug-C134-retired-keys-and-a-new-host-wait.md)
- [C135: an early block and a move cost a young chain with rounds later heights](bug-C135-an-early-block-halts-a-young-chain-with-rounds.md)
- [C136: a liar that named a later slot stalled a drain](bug-C136-a-liars-slot-stalls-a-drain.md)
- [C137: a CometBFT validator that is behind stalls at each of its past turns](bug-C137-a-validator-that-is-behind-proposes-its-past-turns.md)
- [C138: an emptied node that gets the next set first refuses the set in force](bug-C138-the-next-set-shuts-out-the-set-in-force.md)
- [C139: some takeovers take 22 s (open)](bug-C139-some-takeovers-take-22-s.md)
- [C140: a dead proposer's broken stream is not called abandoned](bug-C140-a-dead-proposers-stream-ends-missing.md)
- [C141: a half-sent block stalled a drain while a validator was down](bug-C141-a-half-sent-block-stalls-a-drain.md)
- [C142: a block in flight is never dispersed once its peers restart in a later round](bug-C142-restarted-peers-sign-for-no-earlier-round.md)
- [C143: a read-only disk at the upgrade keeps healthy peers from signing](bug-C143-a-read-only-disk-at-the-upgrade.md)
- [C144: a peer's hung disk keeps a restarted validator from signing](bug-C144-a-peers-hung-disk.md)
- [C145: a new disk lost three turns after a clean stop](bug-C145-a-new-disk-loses-turns-after-a-clean-stop.md)
- [C146: a crash costs turns that no witness shows (open)](bug-C146-a-crash-costs-turns.md)
- [C147: a spare that was ready lost the next told slot](bug-C147-a-ready-spare-loses-the-next-slot.md)
- [C148: an upgrade before the first block halts a chain with rounds](bug-C148-an-upgrade-before-the-first-block-halts.md)
- [C149: a lack of descriptors before the upgrade stalls a drain](bug-C149-a-lack-of-descriptors-before-the-upgrade-stalls-a-drain.md)
- [C150: a ready proposer keeps withholding its own certificate](bug-C150-a-proposer-withholds-its-certificate.md)
- [C151: a first start that fails halts a new chain](bug-C151-a-failed-first-start-halts-a-new-chain.md)
- [C152: one node's false slot costs it every turn up to there](bug-C152-one-nodes-false-slot-costs-its-turns.md)
- [C153: after a longer cut, an emptied node still refuses the set in force](bug-C153-a-longer-cut-shuts-out-the-set-in-force.md)
- [C154: a guessed retention stalls a young disk's drain](bug-C154-a-guessed-retention-stalls-a-young-disks-drain.md)
- [C155: a half-sent block stalls a drain behind NAT](bug-C155-a-half-sent-block-stalls-a-drain-behind-nat.md)
- [C156: a ready follower withholds every past header while its upstream refills](bug-C156-a-refilling-upstream-withholds-headers.md)
- [C157: a failover beside 30% offline stops every certificate (open)](bug-C157-a-failover-beside-30-percent-offline-stops-every-certificate.md)
- [C158: an upgrade of a chain with no block yet leaves no node ready (open)](bug-C158-an-upgrade-of-a-chain-with-no-block-yet-leaves-no-node-ready.md)
- [C159: a rich proposer stops ending its empty slots while peers are down](bug-C159-a-rich-proposer-stops-ending-empty-slots.md)
- [M23: missed blocks wait behind later ones until they expire](bug-M23-missed-blocks-wait-behind-later-ones-until-they-expire.md)
- [M24: a follower at half load gets no old block](bug-M24-a-follower-at-half-load-gets-no-old-block.md)
- [M25: validators that keep only their lanes never sign a certificate](bug-M25-a-lane-never-signed.md)
- [M26: validators that hold a block as a copy never sign its certificate](bug-M26-a-copy-never-signed.md)
- [M27: a fast chain's block gets no receipts within its ten minutes](bug-M27-no-receipts-on-a-fast-chain.md)
- [M28: a large set cannot certify a block of its last epoch](bug-M28-a-large-set-cannot-certify-a-block-of-its-last-epoch.md)
- [M29: behind NAT no certificate of receipts can be gathered](bug-M29-behind-nat-no-certificate-of-receipts-can-be-gathered.md)
- [M30: a follower gets only forty certificates a second](bug-M30-a-follower-gets-only-forty-certificates-a-second.md)
- [M31: a leaver is told to ask again for ever](bug-M31-a-leaver-is-told-to-ask-again-for-ever.md)
- [M32: a follower's reader falls ever further behind with 30% offline](bug-M32-a-followers-reader-falls-ever-further-behind-with.md)
- [M35: a follower's backlog comes out of order](bug-M35-a-followers-backlog-comes-out-of-order.md)
- [M38: one outage uses up both bursts that test a downlink](bug-M38-one-outage-uses-up-both-bursts.md)
- [M39: a spell of loss stalls a proposer's blocks long afterwards](bug-M39-a-spell-of-loss-stalls-a-proposers-blocks.md)
- [M40: later blocks pass a long one for ever (narrowed)](bug-M40-later-blocks-pass-a-long-one-for-ever.md)
- [M41: margins take the link of a node that catches up (narrowed)](bug-M41-margins-take-the-link-of-a-node-that-catches-up.md)
- [M44: a block over a node's limit has its event late](bug-M44-a-block-over-the-limit-has-its-event-late.md)
- [M45: a follower that falls behind completes few blocks](bug-M45-a-follower-that-falls-behind-completes-few-blocks.md)
- [M46: late blocks on equal links at two thirds load](bug-M46-late-blocks-on-equal-links.md)
- [M47: a long backlog starts all at once, and starves live blocks](bug-M47-a-long-backlog-starts-all-at-once.md)
- [M48: a very slow link competes with its own first pieces](bug-M48-a-very-slow-link-competes-with-itself.md)
- [M49: repeated spells of loss leave frequent proposers slow](bug-M49-repeated-spells-of-loss-leave-estimates-low.md)
- [O1: a founder's spare displaced the active process](bug-O1-a-founders-spare-took-over.md)
- [O2: the doctor fails before an upgrade](bug-O2-the-doctor-fails-before-an-upgrade.md)
- [O3: the space of one proposer](bug-O3-the-space-of-one-proposer.md)
- [O4: a long stream in short slots ended with `disk_failed`](bug-O4-a-long-stream-lost-its-reservation.md)
- [O5: items sent ahead again](bug-O5-items-sent-ahead-again.md)
- [O6: after a restart, live supplies used up the room for old blocks](bug-O6-live-supplies-take-room-after-a-restart.md)
- [O7: a block that was supplied as it arrived was stored twice](bug-O7-a-block-is-stored-twice.md)
- [O8: a node wrote into another key's directory](bug-O8-a-write-into-another-keys-directory.md)
- [O9: a full disk stopped a first start](bug-O9-a-full-disk-stops-a-first-start.md)
- [O10: a restarted node with no descriptors could not save](bug-O10-no-descriptors-after-a-restart.md)
- [O11: a large stake](bug-O11-a-large-stake.md)
- [O12: a plain TLS certificate stops the start](bug-O12-a-plain-certificate-stops-the-start.md)
- [O13: a variable within a path](bug-O13-a-variable-within-a-path.md)
- [O14: bytes that are no key](bug-O14-bytes-that-are-no-key.md)
- [O15: a misspelt log level](bug-O15-a-misspelt-log-level.md)
- [O17: the Python client refuses the node's own certificate](bug-O17-python-refuses-the-nodes-certificate.md)
- [O18: the DAG example cannot run again after its nodes restart](bug-O18-the-dag-example-after-a-restart.md)
- [O19: Python's `read_stream` raises `TimeoutError` for a silent node](bug-O19-a-silent-node-is-no-connection-error.md)
- [O20: Go's `Follow` ends at a proxy's 504](bug-O20-follow-ends-at-a-proxys-504.md)
- [O21: a waiting reader is closed as idle](bug-O21-a-waiting-reader-is-closed-as-idle.md)
- [O22: Python's `read_stream` mangles a key in base64](bug-O22-a-key-in-base64.md)
- [O23: a malformed head gets no JSON](bug-O23-a-malformed-head-gets-no-json.md)
- [O24: an equivocation from the python client](bug-O24-an-equivocation-from-the-python-client.md)
- [O25: readers that are gone keep their places](bug-O25-readers-that-are-gone-keep-their-places.md)
- [O26: a link to nowhere](bug-O26-a-link-to-nowhere.md)
- [O27: Go's `Stream` of a block that was too large used up its slot](bug-O27-a-go-stream-hides-its-length.md)
- [O28: a short stall made `/header` say 503](bug-O28-503-after-a-stall.md)
- [O29: a folder with a dollar after a wipe](bug-O29-a-folder-with-a-dollar-after-a-wipe.md)
- [O30: a variable after the home](bug-O30-a-variable-after-the-home.md)
- [O31: a renewed key from a pipe](bug-O31-a-renewed-key-from-a-pipe.md)
- [O32: a reload ignores an epoch from before the node's first](bug-O32-a-reload-ignores-an-earlier-epoch.md)
- [O33: the DAG example did not run after a disk was replaced](bug-O33-the-dag-example-after-a-new-disk.md)
- [O34: a success with an unread body reset its connection](bug-O34-a-success-with-an-unread-body.md)
- [O35: a drain of a paused node outlasted its timeout](bug-O35-a-drain-of-a-paused-node.md)
- [O36: steady gets over TLS cut each other off](bug-O36-steady-gets-over-tls.md)
- [O37: a folder with a dollar inside its name was not made](bug-O37-a-dollar-inside-a-name.md)
- [O38: a reload left out the seventeenth future epoch](bug-O38-a-reload-of-many-epochs.md)
- [O39: an idle node reported a failing disk long after it had room](bug-O39-an-idle-node-reports-a-failing-disk.md)
- [O40: the CLI refused an authority on P-521 that signs with SHA-256](bug-O40-an-authority-on-p521.md)
- [X8: a test failed in CI, and its message was lost (open)](bug-X8-a-failure-without-a-message.md)
- [X16: a late harness counts past a block's window](bug-X16-a-late-harness-counts-past-the-window.md)
- [X17: no liar spoke of grants, turns or past sets](bug-X17-no-liar-spoke-of-grants.md)
- [N-late1: a fetch that waits for its turn is taken to be starved](bug-N-late1-a-fetch-that-waits-for-its-turn-is-taken-to-be-starved.md)
- [N-late2: a restarted node finds ten blocks a second](bug-N-late2-a-restarted-node-finds-ten-blocks-a-second.md)
- [N-late3: the checker charges a proposer for a long refill](bug-N-late3-the-checker-charges-a-proposer-for-a-long-refill.md)
- [N-late4: forwarders never ask the proposer for its share](bug-N-late4-forwarders-never-ask-the-proposer-for-its-share.md)
- [N-late5: a follower's repairs push out its live blocks](bug-N-late5-a-followers-repairs-push-out-its-live-blocks.md)
- [N-late6: behind NAT certificates of receipts fall behind the chain](bug-N-late6-behind-nat-certificates-of-receipts-fall-behind-the-chain.md)
- [N-late7: a follower's many wishes end all its certificates](bug-N-late7-a-followers-many-wishes-end-all-its-certificates.md)
- [N-links1: the search for a dead proposer's block holds links that have no use](bug-N-links1-a-dead-proposers-block-holds-links.md)
- [N-narrow1: a flood of requests keeps finished blocks in memory](bug-N-narrow1-a-flood-keeps-finished-blocks-in-memory.md)
- [N-narrow2: a proposer is silent after a loss](bug-N-narrow2-a-proposer-is-silent-after-a-loss.md)
- [N-narrow3: a backlog hides mute providers](bug-N-narrow3-a-backlog-hides-mute-providers.md)
- [N-narrow4: a returning node holds up the next block](bug-N-narrow4-a-returning-node-holds-up-the-next-block.md)

## Found at `2fc3de4f`, and since

- [M7: after a joint wipe, news of a lone holder's block took 15 s to spread](bug-M7-news-of-a-lone-holder-spreads-slowly.md)
- [M80: an honest block lost its reserve to an equivocator's blocks](bug-M80-a-late-block-beside-contested-ones.md)
- [M100: pieces outrun their headers on full cores, and the set stays late](bug-M100-pieces-outrun-their-headers-on-full-cores.md)
- [M101: accepted blocks never come on full cores](bug-M101-accepted-blocks-never-come-on-full-cores.md)
- [M102: a starved node waits for seconds after its CPU returns](bug-M102-a-starved-node-waits-after-its-cpu-returns.md)
- [M110: a large set stayed down after a shortage of CPU](bug-M110-late-nodes-ask-ever-more-peers.md)
- [M111: a thread that waited for a core used a fifth of its uplink](bug-M111-a-late-thread-uses-a-fifth-of-its-uplink.md)
- [M120: a short outage spends the proposer's cap](bug-M120-a-short-outage-spends-the-cap.md)
- [M121: pieces ignore the transport's debt](bug-M121-pieces-ignore-the-transports-debt.md)
- [M122: the uplink of a stalled proposer idles](bug-M122-a-stalled-proposers-uplink-idles.md)
- [M123: repeated outages spend the slack](bug-M123-repeated-outages-spend-the-slack.md)
- [M124: an interrupted train is not paid for](bug-M124-an-interrupted-train-is-not-paid-for.md)
- [M125: a stalled proposer overruns a shallow queue](bug-M125-a-stalled-proposer-overruns-a-shallow-queue.md)
- [M140: long ticks on cores that were not full, and at a proposer](bug-M140-long-ticks-on-cores-that-were-not-full.md)
- [M440: a backlog comes newest first](bug-M440-a-backlog-comes-newest-first.md)
- [M441: once expiry has overtaken a backlog, no more of it comes](bug-M441-expiry-overtakes-a-backlog.md)
- [M444: small blocks come at 40 a second at a follower, and if they were supplied (open)](bug-M444-other-backlogs-of-small-blocks.md)
- [M445: old blocks get nothing while live ones are queued for the node (narrowed)](bug-M445-old-blocks-wait-behind-live-ones.md)
- [X492: two required cases raced](bug-X492-two-required-cases-raced.md)
- [M510: upkeep just after a call to publish passes the cap](bug-M510-upkeep-before-the-call-passes-the-cap.md)
- [S42: a host with one peer signs a told slot of its successor](bug-S42-a-host-with-one-peer-signs-ahead.md)
- [S43: a host whose clock is a slot ahead signs a slot of its successor](bug-S43-a-clock-that-is-a-slot-ahead.md)
- [S44: above 128 validators, two hosts sign once the peers have restarted](bug-S44-a-large-sets-new-host-does-not-wait.md)
- [S45: a new disk or a spare signs a slot again after etcd is restored](bug-S45-a-restored-etcd-gives-a-slot-twice.md)
- [S46: one lost disk frees a told slot that was signed in a cut](bug-S46-one-lost-volume-frees-a-told-slot.md)
- [S47: a key that leaves its shared guard signs a slot that only etcd has](bug-S47-a-key-that-leaves-its-guard.md)
- [S48: a clean move frees a slot that was signed far ahead](bug-S48-a-clean-move-frees-a-far-slot.md)
- [S49: a second guard file that had lost its content still inherited marks](bug-S49-a-second-file-without-its-content.md)
- [S50: a clean stop frees a slot that the second guard file has](bug-S50-a-clean-stop-frees-a-slot-of-the-second-file.md)
- [S51: a key that moves to etcd forgets its second guard file](bug-S51-a-key-that-moves-to-etcd-forgets-its-second-file.md)
- [S52: a member of etcd that is restored alone gives a slot twice](bug-S52-a-member-that-is-restored-alone.md)
- [S53: a second `guard init` lowers the floor past deleted claims](bug-S53-a-second-init-lowers-the-floor.md)
- [S70: a release leaves out a signed slot](bug-S70-a-release-leaves-out-a-signed-slot.md)
- [S71: a detached guard volume keeps its name](bug-S71-a-detached-guard-volume-keeps-its-name.md)
- [S400: a voter with another disk or host gives a slot twice](bug-S400-a-voter-forgets-its-marks.md)
- [S401: a host that stands by frees a round that it has signed](bug-S401-a-standby-frees-a-round.md)
- [S402: a second host signs with one emptied peer of two](bug-S402-one-peer-of-two.md)
- [S403: a release leaves out a slot that has become a span](bug-S403-a-release-leaves-out-a-span.md)
- [S404: a replay cuts a release back, and the successor keeps its marks](bug-S404-a-replay-cuts-a-release-back.md)
- [S405: a slot that only the second guard file has is freed by a move](bug-S405-a-slot-of-the-second-file-only.md)
- [S406: spares that were once active sign again at an upgrade from format 4](bug-S406-upgraded-spares-that-were-active.md)
- [S407: an old snapshot of a running node inherits its later marks](bug-S407-an-old-snapshot-inherits-marks.md)
- [S408: a vote counts although its voter has a later set](bug-S408-a-vote-under-another-set.md)
- [S409: a restored voter opens no gap if only one peer of three can tell it](bug-S409-one-peer-knows-of-a-restore.md)
- [S510: a stopped node's guard volume inherits marks if the next start sees no stop](bug-S510-a-stop-that-the-directory-does-not-show.md)
- [S511: a voter whose chain lags ends its gap too early (open)](bug-S511-a-voter-whose-chain-lags.md)
- [L73: an archive deleted the blocks whose headers it could not judge](bug-L73-an-archive-deleted-unjudged-blocks.md)
- [L74: one start without `--keep-slots` deleted an archive](bug-L74-a-start-without-keep-slots.md)
- [L75: a wrong clock emptied an archive, though an upstream had the right one](bug-L75-a-wrong-clock-emptied-an-archive.md)
- [L76: an archive deleted its blocks after its upstreams had undone a false slot](bug-L76-a-false-slot-emptied-an-archive.md)
- [L77: an archive that had missed over 64 sets deleted their blocks](bug-L77-a-stop-of-over-64-sets.md)
- [L78: three validators with 3 of 403 stakes told an archive a false slot](bug-L78-three-small-validators-told-a-slot.md)
- [L79: full disks made a sound node delete a set that nobody had withdrawn](bug-L79-a-full-disk-withdrew-a-set.md)
- [L80: drains said `safe_to_wipe` without the blocks of formats 3 and 4](bug-L80-drains-without-old-blocks.md)
- [L81: an unread segment was forgotten after 20 minutes](bug-L81-an-unread-segment-is-forgotten.md)
- [L82: a rolling wipe lost blocks that a drain had handed over](bug-L82-a-rolling-wipe-after-a-drain.md)
- [L83: a supply that no keeper had recorded was lost with its disk](bug-L83-a-supply-that-no-keeper-has.md)
- [L84: a follower on a new or old disk went by the first upstream that linked](bug-L84-a-followers-first-upstream.md)
- [L90: one flipped bit destroyed a supplied block](bug-L90-one-bit-destroys-a-supply.md)
- [L100: one flipped bit destroyed an archived block](bug-L100-one-bit-destroyed-an-archived-block.md)
- [L432: after a late set, a leaver's drain ended without its blocks](bug-L432-a-late-set-ends-a-drain.md)
- [K23: claims that outlast the retention filled the ledger's room](bug-K23-old-claims-filled-the-ledger.md)
- [K24: a backup stayed `set_disputed` if a withdrawn epoch had been replaced in its slot](bug-K24-a-backup-stayed-disputed.md)
- [K25: a follower with no chain kept a withdrawn set](bug-K25-a-follower-kept-a-withdrawn-set.md)
- [K26: a wiped follower was ready without its supplies](bug-K26-a-wiped-followers-supplies.md)
- [K27: a power cut shut out a leaver that owed a longer supply](bug-K27-an-unsynced-note-shuts-a-leaver-out.md)
- [K28: after 256 sets in ten minutes, a leaver's supply was out of reach](bug-K28-many-outrun-sets.md)
- [K29: a follower whose upstreams keep no records lost its supplies with its disk](bug-K29-upstreams-that-keep-no-records.md)
- [K30: a new disk did not ask the keepers of earlier sets](bug-K30-keepers-of-earlier-sets.md)
- [K31: a leaver's supply from a stall was missing within its ten minutes](bug-K31-a-supply-in-a-stall.md)
- [K32: an archive with thousands of old supplies got no new one recorded](bug-K32-an-archives-old-supplies.md)
- [K33: a follower's supply under a wrong clock was not recorded](bug-K33-a-supply-under-a-wrong-clock.md)
- [K41: an earlier folder of records overrides `guard_dir`](bug-K41-an-earlier-folder-of-records-overrides-guard-dir.md)
- [K42: a folder of records that is read late restores nothing](bug-K42-a-folder-of-records-is-read-late.md)
- [K420: a follower confirmed a supply of which nothing outside its directory had a record](bug-K420-a-supply-with-no-record-at-all.md)
- [K421: a follower was ready without a supply whose record its upstream had lost](bug-K421-a-follower-and-its-upstream-are-wiped.md)
- [W210: a follower stayed in a false slot, and was ready with no blocks](bug-W210-ready-in-a-false-slot.md)
- [W211: a follower was ready without a retained set, and its feed skipped that set's blocks](bug-W211-ready-without-a-retained-set.md)
- [W212: an archive named a false proposer for a set that it had missed](bug-W212-a-false-proposer-for-a-missed-set.md)
- [W213: `swell doctor` passed a disk that the upgrade then filled](bug-W213-the-doctor-counted-old-blocks-as-free.md)
- [W214: a node judged past slots by a draft of their validator set](bug-W214-a-past-draft-of-a-set.md)
- [W215: a follower with no chain judged by a withdrawn set](bug-W215-a-follower-judged-by-a-withdrawn-set.md)
- [W216: an archive called its damaged block missing, and expired](bug-W216-an-archive-denied-a-damaged-block.md)
- [W217: an archive denied a block that damage had taken whole](bug-W217-an-archive-denies-a-block-that-is-lost-whole.md)
- [W225: a node signs while it says that its clock is ahead](bug-W225-a-clock-that-is-ahead-signs.md)
- [W226: a spare takes the key by a handover that it had missed](bug-W226-a-stale-handover.md)
- [W227: a wiped node streams other bytes in a slot that it has signed](bug-W227-a-stream-opens-in-a-signed-slot.md)
- [W228: a node whose second guard file takes no writes is ready](bug-W228-a-failed-second-file-is-healthy.md)
- [W229: an etcd that refuses every claim is called healthy](bug-W229-a-full-etcd-is-healthy.md)
- [W230: after a raised retention, the feed skips certified blocks in silence](bug-W230-a-raised-retention-hides-missed-slots.md)
- [W231: a log that is made again claims slots that the node has missed](bug-W231-a-new-log-claims-missed-slots.md)
- [W232: after a long freeze of the disk, the feed skips certified blocks in silence](bug-W232-a-frozen-disk-leaves-a-hole.md)
- [W233: after a false slot at one node, the feed skips certified blocks in silence](bug-W233-a-false-slot-leaves-a-hole.md)
- [W234: a node that has not caught up passes expired slots in silence](bug-W234-an-unsure-node-passes-expired-slots.md)
- [W235: the feed passes the slots of a lacked validator set in silence](bug-W235-slots-of-a-lacked-set-are-passed.md)
- [W236: the feed reports an outage of slots that it then gives](bug-W236-an-outage-of-retained-slots.md)
- [W237: the feed of a validator that has left is idle for ever](bug-W237-a-leavers-feed-is-idle-for-ever.md)
- [W238: an archive's feed loses its old blocks if the directory is away for seconds](bug-W238-an-archives-feed-loses-its-old-blocks.md)
- [W239: `swell follow --out` empties a file after it has printed its line](bug-W239-swell-follow-empties-a-file.md)
- [W240: the Go client says `told_proposers: false` unasked](bug-W240-the-go-client-sends-told-proposers.md)
- [W241: a torn write of the feed's log can hide gaps and outages](bug-W241-a-torn-write-of-the-log-hides-gaps.md)
- [W242: a node that returns while the chain replays calls deleted slots complete](bug-W242-a-replay-hides-deleted-slots.md)
- [W243: a node that is 2 s behind its peers calls deleted slots complete](bug-W243-a-lagging-node-hides-deleted-slots.md)
- [W244: a follower that returned during a long replay called deleted slots complete](bug-W244-a-long-replay-hides-deleted-slots.md)
- [W250: a refilling node denied the blocks that it had confirmed](bug-W250-a-refilling-node-denies-its-blocks.md)
- [W251: a damaged block was called missing](bug-W251-a-damaged-block-is-called-missing.md)
- [W252: a roster that was cut after the node's own entry made it a sole validator](bug-W252-a-cut-roster-makes-a-sole-validator.md)
- [W253: a publish that was refused with `catching_up` had no `reason`](bug-W253-a-publish-has-no-reason.md)
- [W254: the Python client published a file without its start](bug-W254-python-repeats-half-a-file.md)
- [W255: a stream that ended just after its slot got `already_signed`](bug-W255-a-late-stream-is-called-signed.md)
- [W256: a node was ready while its disk refused a validator set](bug-W256-ready-while-a-set-is-refused.md)
- [W257: a node was ready while a read hung and hid all its blocks](bug-W257-ready-while-a-read-hangs.md)
- [W258: a node that lacked a retained set called older certificates forged](bug-W258-an-expired-certificate-is-called-forged.md)
- [W259: on a new disk, a repeated publish got a final refusal for a moment](bug-W259-a-repeat-on-a-new-disk-is-refused.md)
- [W260: an expired slot raised its events again if its bytes were published again](bug-W260-an-expired-slot-raises-events-again.md)
- [W300: after a lasting false slot, feeds report needless outages (partly open)](bug-W300-outages-after-a-lasting-false-slot.md)
- [W301: a read fault at the start hides an archive's losses](bug-W301-a-read-fault-hides-an-archives-losses.md)
- [W302: an old tombstone hides an archive's loss](bug-W302-an-old-tombstone-hides-an-archives-loss.md)
- [W422: an archive denied a lost block that its feed did not name](bug-W422-an-archive-denies-what-its-feed-does-not-name.md)
- [W423: the feed passed blocks that spread after its node went away](bug-W423-a-straggler-expires-in-an-absence.md)
- [W424: blocks that expired unheard raised no `lagged`](bug-W424-no-lagged-after-a-long-absence.md)
- [W425: followers passed blocks that spread just before they expired](bug-W425-followers-miss-a-straggler.md)
- [W426: a restarted node had no set for a true certificate](bug-W426-no-set-after-a-restart.md)
- [W430: a host that was cut off denied blocks that its spare had confirmed](bug-W430-a-cut-off-host-denies-its-spares-blocks.md)
- [W431: with told slots, the feed of a node with no links reported no outage](bug-W431-a-standbys-feed-is-idle.md)
- [W433: a follower whose upstreams were gone reported no outage](bug-W433-a-follower-without-upstreams-reports-no-outage.md)
- [W434: on an outrun chain, the feed passed the blocks at the edge of the retention](bug-W434-a-hole-at-the-edge-of-an-outrun-retention.md)
- [W435: an archive that is emptied while it runs denies a supply after its next start (open)](bug-W435-an-archive-is-emptied-while-it-runs.md)
- [W460: replayed tips counted as fresh](bug-W460-replayed-tips-count-as-fresh.md)
- [W463: a follower listed no past slot while an upstream was down](bug-W463-no-lists-while-an-upstream-is-down.md)
- [W466: a roster that all installed late rewrote the past (open for restarts)](bug-W466-a-late-roster-rewrites-the-past.md)
- [W490: a slot that was told late revived a deleted header](bug-W490-a-late-slot-revives-a-deleted-header.md)
- [W510: among many, validators pass blocks that spread just before they expire](bug-W510-validators-pass-stragglers.md)
- [W511: a host that yields lists no chunks of blocks that its spare has confirmed](bug-W511-a-yielding-host-denies-custody.md)
- [W512: a reload in a partition takes a late epoch (open)](bug-W512-a-late-reload-in-a-partition.md)
- [W513: a host with a quorum denies blocks that its spare has confirmed (open)](bug-W513-a-host-with-a-quorum-denies-its-spares-blocks.md)
- [W514: a cut-off follower whose clock is ahead says *expired* (open)](bug-W514-a-cut-off-follower-goes-by-its-clock.md)
- [C160: a follower did not find an upstream that was back at its roster address](bug-C160-an-upstream-back-at-its-roster-address.md)
- [C161: a follower never found an upstream whose first host stood by](bug-C161-an-upstream-that-had-failed-over.md)
- [C162: a number in `other_followers` kept newcomers out of a public network](bug-C162-a-number-of-followers-ended-brief-visits.md)
- [C163: a moved relay of the second tier was never found](bug-C163-a-moved-relay-of-the-second-tier.md)
- [C164: an address that was down at its first probes was found minutes late](bug-C164-probes-back-off-for-minutes.md)
- [C165: an archive deleted nothing beside a leaver whose chain had stopped](bug-C165-a-stopped-upstream-held-an-archive.md)
- [C166: an emptied node never called a withheld block missing](bug-C166-a-withheld-block-got-no-answer-after-a-refill.md)
- [C170: supplies were refused after a lowered retention](bug-C170-earlier-supplies-fill-the-room.md)
- [C175: both hosts of a key stay spares after an upgrade from format 5](bug-C175-two-spares-after-format-5.md)
- [C176: marks keep a key from slots that nobody has signed](bug-C176-marks-that-outlast-their-use.md)
- [C177: with rounds, every node claims far rounds without end](bug-C177-far-rounds-are-claimed-without-end.md)
- [C178: above 128 validators, rich ones behind NAT give no vote](bug-C178-rich-voters-behind-nat.md)
- [C179: with etcd, a takeover misses its 5 s among ten or more validators](bug-C179-a-takeover-that-must-dial.md)
- [C180: a member of etcd that comes back empty stops a key](bug-C180-an-empty-member-stops-a-key.md)
- [C181: a chain's false jump raises etcd's floor for good](bug-C181-a-false-jump-raises-the-floor.md)
- [C182: `guard init` sets the floor above a false slot](bug-C182-init-takes-a-false-claim.md)
- [C183: a false slot from before etcd looks like a restore](bug-C183-the-audit-takes-a-false-slot.md)
- [C184: an enrolment under a wrong clock stops the key](bug-C184-a-false-enrolment.md)
- [C185: after a key leaves etcd, its spare takes no handover](bug-C185-no-handover-after-etcd.md)
- [C186: the restore of etcd halts a chain with rounds](bug-C186-a-restore-halts-a-chain-with-rounds.md)
- [C187: with a password, a running node does not take up a restored etcd](bug-C187-a-token-outlasts-a-restore.md)
- [C188: with one name server down, etcd is never reached](bug-C188-a-slow-name-server.md)
- [C189: an active node with a dead or frozen disk keeps etcd's lease](bug-C189-a-failed-disk-keeps-the-lease.md)
- [C190: `guard init` cannot clear 600,000 claims](bug-C190-init-cannot-clear-many-claims.md)
- [C191: the takeover depends on etcd's election timeout](bug-C191-a-long-lease.md)
- [C192: only the lowest address of a sentry's name is used](bug-C192-a-sentrys-name-has-two-families.md)
- [C193: only one address of each family in an advertised name is signed](bug-C193-an-advertised-name-has-two-links.md)
- [C194: through etcd's gRPC proxy the guard is mostly unhealthy](bug-C194-the-grpc-proxy.md)
- [C195: credentials that `etcdctl` accepts are refused](bug-C195-ordinary-credentials.md)
- [C196: a spare that lacks an epoch takes its key, and stops it](bug-C196-a-spare-with-an-old-roster.md)
- [C197: a spare takes over 3 s after a clean stop, and not at once](bug-C197-the-last-beacon-is-dropped.md)
- [C198: a host that yields keeps its spare from a slot that it has only tried](bug-C198-a-yield-withholds-a-refused-slot.md)
- [C199: beside a colluding third, a slow proposer relays and does not send its own block](bug-C199-a-slow-proposer-only-relays.md)
- [C200: a new reader of a fast chain is refused](bug-C200-a-new-reader-is-refused.md)
- [C201: after an upgrade from format 4 or a false jump, a new reader crawls through deleted blocks](bug-C201-a-new-reader-crawls.md)
- [C202: among 12 or more, a restarted validator's feed never gives the blocks of its downtime](bug-C202-missed-blocks-never-come-among-twelve.md)
- [C203: after a long cut, most missed blocks come as gaps and then late](bug-C203-blocks-of-a-cut-come-late.md)
- [C204: blocks beside TCP uploads miss their target on the scenario's own seed](bug-C204-uploads-beside-blocks-on-its-own-seed.md)
- [C205: behind withholding providers, one slow validator can be late for a third of the blocks](bug-C205-a-slow-validator-behind-withholders.md)
- [C206: an archive's feed stops for good at a block that it cannot mend](bug-C206-an-archives-feed-stops-at-a-lost-block.md)
- [C210: in short slots, blocks got no certificate while one validator signed no receipt](bug-C210-no-certificates-beside-a-drain.md)
- [C211: followers on bulletins cost validators their turns](bug-C211-followers-cost-validators-their-turns.md)
- [C212: a long log of bulletins was never passed on](bug-C212-a-long-log-is-never-passed-on.md)
- [C213: a backlog of small blocks comes at under 100 a second](bug-C213-a-backlog-of-small-blocks-is-slow.md)
- [C214: two peers with backlogs declined each other's messages while pieces flowed](bug-C214-two-full-links-decline-each-other.md)
- [C215: a follower that could be dialled became a relay late](bug-C215-a-reachable-follower-relays-late.md)
- [C216: over 2,048 concurrent calls cut each other off](bug-C216-calls-cut-each-other-off.md)
- [C217: a stream that fails while it is finished is not withdrawn (partly open)](bug-C217-a-failed-finish-is-not-withdrawn.md)
- [C218: a reload during a stall of the disk dropped the new epoch](bug-C218-a-reload-in-a-stall-is-dropped.md)
- [C219: verifying a certificate never ended while reads hung](bug-C219-verifying-waits-for-hung-reads.md)
- [C220: a block with items is late if the chain passes three slots while it travels](bug-C220-items-in-passed-slots-are-late.md)
- [C221: the followers of a busy proposer starved](bug-C221-followers-of-a-busy-proposer-starve.md)
- [C222: a dead proposer costs a few validators over 200 links (open)](bug-C222-a-dead-proposer-costs-more-links.md)
- [C400: the last node to stop under format 5 waits 22 s after the upgrade (open)](bug-C400-the-last-to-stop-under-format-5-waits.md)
- [C401: a new validator behind NAT signs nothing while one with an address is down](bug-C401-a-first-host-behind-nat-waits.md)
- [C402: a restart before a wipe loses the told slot](bug-C402-a-restart-before-a-wipe-loses-the-slot.md)
- [C403: a restart of all active nodes beside advertising spares stops one key (open)](bug-C403-all-active-nodes-restart-beside-spares.md)
- [C410: two waits never end before a chain has told a slot](bug-C410-waits-before-the-first-told-slot.md)
- [C427: one read that hung held up all others](bug-C427-a-hung-read-holds-up-the-others.md)
- [C429: the feed of a joiner or a leaver was 10 s late](bug-C429-an-outsiders-feed-is-late.md)
- [C442: a wiped node's feed gives no block while it refills (narrowed)](bug-C442-a-wiped-nodes-feed-waits.md)
- [C443: in short slots, the blocks of an absence's last 3 s are gaps, and then late](bug-C443-the-end-of-an-absence-is-gaps.md)
- [C446: one header with no block stops the feed of a joiner or leaver](bug-C446-one-header-stops-an-outsiders-feed.md)
- [C461: a child could have a relay write out its sets again and again](bug-C461-a-child-has-sets-written-again.md)
- [C462: one host could spend all of a sentry's signature checks](bug-C462-one-host-spends-a-sentrys-checks.md)
- [C468: a second `swell guard init` lost the key's enrolment](bug-C468-a-second-guard-init-loses-the-enrolment.md)
- [C493: a certified third root is listed late (open)](bug-C493-a-certified-third-root-is-listed-late.md)
- [C494: a partition between crossed sites stops a key under `peers` (open)](bug-C494-crossed-sites-stop-a-key.md)
- [C495: among four with one down, a new host's vote needs a promotion (open)](bug-C495-a-new-hosts-vote-needs-a-promotion.md)
- [C510: a rolling restart leaves keys with spares that nobody can dial](bug-C510-a-rolling-restart-leaves-keys-out-of-reach.md)
- [C511: a clean handover needs more than a quorum](bug-C511-a-handover-needs-more-than-a-quorum.md)
- [C512: a clean restart waits 20 s after other keys' takeovers](bug-C512-a-restart-waits-after-others-takeovers.md)
- [C513: a spare that was left draining stops its key](bug-C513-a-draining-spare-stops-its-key.md)
- [C514: while CometBFT stands still, a wiped sidecar gets no sets](bug-C514-a-wiped-sidecar-in-a-halt.md)
- [C515: CometBFT halts for good if every Swell disk is lost after a vote](bug-C515-every-swell-disk-is-lost-after-a-vote.md)
- [C516: with very frequent sets, repair fills a proposer's upkeep and nodes stay unready (open)](bug-C516-records-fill-the-upkeep.md)
- [C517: a relayed setup makes a node doubt a true past set](bug-C517-a-relayed-setup-contests-a-set.md)
- [C518: a key's first block is taken for another disk's](bug-C518-a-first-block-is-taken-for-another-disks.md)
- [C519: one liar opens every voter's gap at the launch of a large set](bug-C519-one-liar-opens-every-gap-at-a-launch.md)
- [O45: a leaver that had fetched blocks could not be drained](bug-O45-a-leaver-cannot-be-drained.md)
- [O50: the shipped container keeps both guard files on one volume](bug-O50-both-guard-files-on-one-volume.md)
- [O51: every hot spare raises `SwellNoBlocks`](bug-O51-a-spare-raises-no-blocks.md)
- [O52: a stream through the manual's nginx is no stream](bug-O52-nginx-holds-a-stream-back.md)
- [O53: the manual's restart fails for every key with a spare](bug-O53-the-restart-beside-a-spare.md)
- [O54: `doctor` tells a follower with no chain to delete a validator set](bug-O54-doctor-at-a-trusting-follower.md)
- [O55: a block counts as dispersed at each publish](bug-O55-dispersed-twice.md)
- [O56: `delivery_seconds` leaves out the slowest blocks](bug-O56-the-slowest-blocks-are-not-timed.md)
- [O57: a spare that needs its promotion says `refilling`](bug-O57-refilling-hides-the-promotion.md)
- [O58: a client's publish ends with `wrong_time` and no cause](bug-O58-wrong-time-hides-the-cause.md)
- [O59: a cut-off proposer's stop runs into the watchdog](bug-O59-a-stop-runs-into-the-watchdog.md)
- [O75: a set that one node had listed was refused by another](bug-O75-a-listed-set-is-refused.md)
- [O76: a node that was away refused the 17th set that had begun](bug-O76-seventeen-begun-sets-are-refused.md)
- [O77: a retained block of an outrun slot cannot be published again](bug-O77-an-outrun-block-cannot-be-published-again.md)
- [O78: a command over the Unix socket failed when it was stopped and continued](bug-O78-a-paused-command-fails.md)
- [O79: one entry's region made each change rewrite the earlier epochs](bug-O79-a-region-rewrites-the-roster.md)
- [O80: a slow save brings deleted validator sets back](bug-O80-a-slow-save-brings-deleted-sets-back.md)
- [O81: the tests' waits for custody took no "ask again"](bug-O81-waits-for-custody-took-no-ask-again.md)
- [O82: a trial expects a wiped proposer's next slot](bug-O82-a-trial-expects-a-wiped-proposers-next-slot.md)
- [O428: a leaver's drain waited for a supplied block that it had only fetched](bug-O428-a-leaver-waits-for-a-fetched-supply.md)
- [O464: a follower said `ahead` or `no_upstream` falsely](bug-O464-false-reasons-at-a-follower.md)
- [O465: settings with no effect got no refusal](bug-O465-settings-with-no-effect.md)
- [O467: a longer `slot_ms` stopped a chain whose nodes were all ready](bug-O467-a-longer-slot-stops-a-ready-chain.md)
- [O491: the DAG example waited for a turn that was lost](bug-O491-the-dag-example-waits-for-a-lost-turn.md)
- [O510: a joiner's or leaver's gets count as late deliveries](bug-O510-an-outsiders-gets-count-as-late.md)
- [O511: `SwellOwnBlockNotDispersed` fires on healthy networks](bug-O511-a-critical-alert-on-healthy-networks.md)
- [O512: a spare calls another spare active](bug-O512-a-spare-calls-another-spare-active.md)
- [O513: a set with computed turns is called damaged at each restart](bug-O513-a-computed-set-is-called-damaged.md)
- [Two scenarios that fail since the claims](bug-two-scenarios-that-the-claims-drew-anew.md)
