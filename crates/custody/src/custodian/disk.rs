//! Passes the disk's news to the parts that wait for it.

use swell_codec::{Chunk, Pieces, Root};
use swell_types::seam::Command;
use swell_types::{Checked, ClaimKey, DiskError, Incident, IndexSet, Restored};

use super::Custodian;
use crate::chain::may_confirm;
use crate::cx::Cx;
use crate::drain::answer_challenger;
use crate::holdings::{AfterLook, Reader};
use crate::{DiskNews, SupplyError};

impl Custodian {
    pub(crate) fn on_disk(&mut self, cx: &mut Cx, news: DiskNews) {
        let Self { holdings, pins, repairer, .. } = self;
        match news {
            DiskNews::Restored(restored) => self.on_restored(cx, *restored),
            DiskNews::Archived(heights) => holdings.ledger.retention.archive.raise(heights),
            DiskNews::Tombstones(roots) => {
                for root in roots {
                    let known = holdings.ledger.tombstones.get(root);
                    holdings.ledger.tombstones.insert(root, known.unwrap_or_default());
                }
            }
            DiskNews::Reached(slot) => {
                holdings.reached.on_read(cx, slot, holdings.unread);
                repairer.downtime.left_in = repairer.downtime.left_in.and(Some(slot));
            }
            DiskNews::Admitting(stored) => {
                pins.admission.on_stored(cx, stored, holdings.reached.slot());
                self.keep_sets(cx);
            }
            DiskNews::Pins(records) => pins.on_records_read(cx, holdings, &records),
            DiskNews::PinsSaved(result) => pins.log.on_synced(cx, result.is_ok()),
            DiskNews::KeptApart(roots) => pins.outbox.on_kept_apart(cx, roots),
            DiskNews::PinsUnread(is_unread) => pins.on_unread(cx, is_unread),
            DiskNews::Draining(state) => self.handover.on_flag_synced(cx, holdings, state),
            DiskNews::Saved(id, result) => self.on_saved(cx, id, result.is_ok()),
            DiskNews::Loaded(root, result) => self.on_loaded(cx, root, result),
            DiskNews::Lost(root, chunks, claims) => self.on_lost(cx, root, &chunks, &claims),
            DiskNews::Unreadable(root, chunks) => holdings.ledger.on_unreadable(root, chunks),
            DiskNews::Unread(is_unread) => holdings.unread.on_news(is_unread),
            DiskNews::Promised(root, claims) => {
                pins.on_promised(cx, holdings, root, &claims);
                holdings.ledger.on_promised(cx.now, root, claims);
                holdings.review(cx, root);
            }
            DiskNews::Emptied(_) => repairer.attendance.recovery.on_note(),
            DiskNews::DeletedBefore(slot) => repairer.deletions.on_disk = slot,
            DiskNews::Leapt(leap) => repairer.deletions.leap = Some(leap),
            DiskNews::Looked => self.on_looked(cx),
        }
    }

    fn on_restored(&mut self, cx: &mut Cx, restored: Restored) {
        let root = restored.commitment.root();
        self.pins.lost.on_restored(root);
        let Some(headers) = self.holdings.restore(cx, restored) else { return };
        self.expiry.on_restored();
        self.pins.on_restored(cx, &mut self.holdings, root, self.repairer.is_listing());
        self.holdings.review(cx, root);
        // Checking a signature takes 50 microseconds, and the live path has no use for others' old headers.
        let first_live = *cx.members.live_slots().start();
        for (header, age) in headers {
            if (header.proposer == cx.members.key() || header.slot >= first_live)
                && let Some(header) = Checked::header(header, &cx.config.chain)
            {
                cx.command(Command::Header { header: Box::new(header), age: Some(age) });
            }
        }
    }

    fn on_saved(&mut self, cx: &mut Cx, id: u64, is_synced: bool) {
        let Some(saved) = self.holdings.end_save(cx, id, is_synced) else { return };
        let root = saved.write.root;
        if is_synced {
            self.pins.pin_without_share(cx, &mut self.holdings, root, &saved.write.claims);
        }
        // A pin's record leaves as soon as the pin is synced.
        if is_synced && self.pins.on_saved(cx, &self.holdings, root, &saved.write.claims) {
            self.follow_sets(cx);
            self.pins.outbox.send_new_records(cx, &self.holdings);
        }
        self.holdings.after_save(cx, &saved);
        match saved.write.supply {
            Some(supply) if is_synced => self.pins.on_supply_synced(cx, &mut self.holdings, supply),
            Some(supply) => {
                self.free_rooms(root);
                self.refuse_supply(cx, supply, SupplyError::NotSaved);
            }
            None => {}
        }
        self.holdings.resume_saves(cx);
    }

    fn on_loaded(&mut self, cx: &mut Cx, root: Root, result: Result<Pieces, DiskError>) {
        let Some((asked, reader)) = self.holdings.reads.end(cx, root) else { return };
        match &result {
            Ok(pieces) => {
                let damaged = asked.difference(&pieces.chunks.iter().map(Chunk::index).collect());
                self.on_lost(cx, root, &damaged, &[]);
            }
            Err(_) => cx.command(Command::Incident(Incident::LoadFailed)),
        }
        let holdings = &mut self.holdings;
        match reader {
            Reader::Live(buffered) => {
                let result = result.map(|it| it.chunks.into_iter().chain(buffered).collect());
                cx.command(Command::Read(root, result));
            }
            Reader::Drainer => {
                let is_sound = result.is_ok_and(|it| it.chunks.len() == asked.len() as usize);
                self.takeovers.on_offered_read(cx, holdings, root, is_sound);
            }
            Reader::Challenger(peer) => {
                self.takeovers.on_question_read(
                    cx,
                    holdings,
                    peer,
                    root,
                    &result.unwrap_or_default(),
                );
            }
            Reader::Challenged(peer) => {
                answer_challenger(
                    cx,
                    self.handover.debts.nonce,
                    peer,
                    root,
                    &result.unwrap_or_default(),
                );
            }
            Reader::Relay(peer) => {
                self.standby.serving.on_wanted_read(
                    cx,
                    holdings,
                    peer,
                    &result.unwrap_or_default(),
                );
            }
        }
    }

    fn on_lost(&mut self, cx: &mut Cx, root: Root, chunks: &IndexSet, keys: &[ClaimKey]) {
        if chunks.is_empty() && keys.is_empty() {
            return;
        }
        self.holdings.on_lost(cx, root, chunks, keys);
        self.takeovers.on_lost(root);
        if !keys.is_empty() {
            // The whole directory may have gone, and the log of records with it.
            self.pins.log.records.rewrite_by(cx.now);
            self.repairer.downtime.left_in = None;
        }
    }

    fn on_looked(&mut self, cx: &mut Cx) {
        for action in self.holdings.looks.end(cx) {
            match action {
                _ if !may_confirm(cx) => {}
                AfterLook::Receipt(block) => self.holdings.give_receipt(cx, block),
                AfterLook::Confirmation(peer, nonce, blocks) => {
                    self.takeovers.confirm(
                        cx,
                        &self.holdings,
                        self.repairer.blocks(),
                        peer,
                        nonce,
                        blocks,
                    );
                }
            }
        }
    }
}
