//! Owns the parts that keep this node's promises, and passes values between them. It decides nothing itself.
//!
//! Each part owns its state, and borrows only parts that are earlier in this list: [`Holdings`], [`Headers`],
//! [`Expiry`], [`Pins`], [`Repairer`], the drain's three, and [`Standby`]. What a later part must hear of comes back
//! here as a value. The order of the calls is the order in which messages leave.

mod disk;
mod messages;
mod queries;
mod slots;

use std::sync::Arc;

use swell_codec::{Commitment, Root, Verdict};
use swell_types::seam::{Command, Report};
use swell_types::wire::Control;
use swell_types::wire::lookup::Lookup;
use swell_types::{
    Answer, Certificate, Checked, Config, Header, Membership, PeerId, Slot, Time, Timing,
};

use crate::cx::Cx;
use crate::drain::{Forwarder, Handover, Takeovers};
use crate::expiry::Expiry;
use crate::headers::Headers;
use crate::holdings::{Holdings, Supply};
use crate::pins::Pins;
use crate::repair::Repairer;
use crate::standby::Standby;
use crate::view::Testimony;
use crate::{Output, SupplyError, links};

/// The ledger, and all that changes it.
#[derive(Clone, Debug)]
pub struct Custodian {
    pub(crate) holdings: Holdings,
    pub(crate) headers: Headers,
    expiry: Expiry,
    pins: Pins,
    pub(crate) repairer: Repairer,
    handover: Handover,
    takeovers: Takeovers,
    forwarder: Forwarder,
    standby: Standby,
}

impl Custodian {
    pub(crate) fn new(config: &Config, members: &Membership, now: Time) -> Self {
        Self {
            holdings: Holdings::new(config, members, now),
            headers: Headers::default(),
            expiry: Expiry::new(config, members, now),
            pins: Pins::new(config, now),
            repairer: Repairer::new(config, members, now),
            handover: Handover::new(now),
            takeovers: Takeovers::default(),
            forwarder: Forwarder::default(),
            standby: Standby::default(),
        }
    }

    /// Takes every report of the live path. It raises every event but `Missing`, `Wanted`, `Dispersed` and
    /// `Banned`, and gives `Output::Answer` with each verdict.
    pub(crate) fn on_report(&mut self, cx: &mut Cx, report: &Report) {
        let (holdings, attendance) = (&mut self.holdings, &self.repairer.attendance);
        match report {
            Report::LinkUp(peer) => self.on_link_up(cx, *peer),
            Report::LinkDown(peer) => {
                holdings.on_link_down(*peer);
                self.pins.on_link_down(cx, *peer);
                self.repairer.on_link_down(*peer);
                self.takeovers.on_link_down(*peer);
                self.handover.on_confirmer_gone(cx, *peer);
            }
            Report::Tick(_) => self.on_tick(cx),
            Report::Message(peer, message) => match &**message {
                Control::Repair { message } => self.on_message(cx, *peer, message),
                Control::Lookup { message: Lookup::Found { found } } => {
                    holdings.jobs.on_reply(found.root, *peer, found.reply);
                }
                Control::Lookup { message: Lookup::Find { find } } => {
                    self.standby.pass_on_search(cx, holdings, find.root);
                }
                _ => {}
            },
            Report::Header(header) => {
                self.pins.dating.new_blocks.note_if_new(cx, holdings, header);
                self.headers.on_seen(cx, holdings, attendance, **header);
            }
            Report::Chunks(commitment, pieces) => holdings.on_chunks(cx, *commitment, pieces),
            Report::Verdict(commitment, verdict, timing) => {
                self.on_verdict(cx, *commitment, verdict, *timing);
            }
            Report::Progress(root, progress) => holdings.jobs.on_progress(*root, *progress),
            Report::Read(root, chunks) => holdings.on_read(cx, *root, chunks),
            Report::ReceiptWanted { block, is_overdue } => {
                holdings.on_receipt_wanted(cx, *block, *is_overdue, attendance.first_slot);
            }
            Report::Certified(certificate) => self.on_certificate(cx, certificate.clone()),
            // A late block has had a job since its header was accepted.
            Report::Late(_) | Report::Slice(_) => {}
        }
    }

    fn on_link_up(&mut self, cx: &mut Cx, peer: PeerId) {
        self.handover.on_link_up(cx, peer);
        self.pins.admission.tell_prolonged(cx, peer);
        if !links::is_follower(peer) {
            self.follow_sets(cx);
            self.pins.on_link_up(cx, &self.holdings, peer);
            self.repairer.on_link_up(cx, &mut self.holdings, &self.headers, peer);
        }
    }

    fn on_tick(&mut self, cx: &mut Cx) {
        self.takeovers.retract(cx);
        self.tick_expiry(cx);
        self.holdings.on_tick(cx);
        self.follow_sets(cx);
        self.repairer.on_tick(cx, &mut self.holdings, &self.headers, self.handover.is_standby);
        self.end_round(cx);
        self.collect_debts(cx.now);
        let Self { holdings, pins, repairer, .. } = self;
        repairer.downtime.on_tick(cx, holdings, repairer.may_lack_blocks(holdings));
        pins.admission.on_tick(cx, &mut pins.log.records, &holdings.ledger.retention);
        pins.log.on_tick(cx, &holdings.ledger.retention);
        pins.outbox.on_tick(cx, holdings);
        self.forwarder.on_tick();
        self.handover.on_tick(cx, holdings, repairer);
        self.takeovers.on_tick(cx, holdings);
        self.standby.on_tick(cx, holdings);
    }

    /// Makes debts of the roots that the other parts have noted as confirmed. Every step must end with this.
    pub(crate) fn collect_debts(&mut self, now: Time) {
        for root in self.holdings.take_confirmed() {
            self.handover.debts.add(now, root);
        }
    }

    fn follow_sets(&mut self, cx: &Cx) {
        if let Some((keepers, of_current)) = self.repairer.follow_sets(cx, &mut self.holdings) {
            self.pins.outbox.set_keepers(keepers, of_current);
        }
    }

    fn end_round(&mut self, cx: &mut Cx) {
        self.pins.restore_kept_apart(cx, &mut self.holdings);
        if self.repairer.end_round(cx, &mut self.holdings, &mut self.headers) {
            self.pins.outbox.record_restored_pins(cx, &self.holdings);
        }
    }

    fn on_verdict(
        &mut self,
        cx: &mut Cx,
        commitment: Commitment,
        verdict: &Verdict,
        timing: Timing,
    ) {
        self.headers.claim_for_client(cx, &mut self.holdings, commitment);
        self.holdings.on_verdict(cx, commitment, verdict, timing);
    }

    /// A peer's reply to a search has brought a header.
    pub(crate) fn on_header(&mut self, cx: &mut Cx, header: Checked<Header>) {
        self.headers.on_header(cx, &mut self.holdings, &self.repairer.attendance, header);
    }

    pub(crate) fn on_certificate(&mut self, cx: &mut Cx, certificate: Arc<Certificate>) {
        self.headers.on_certificate(cx, &mut self.holdings, &self.repairer.attendance, certificate);
    }

    pub(crate) fn on_certified(&mut self, cx: &mut Cx, header: Header) {
        self.headers.on_certified(cx, &mut self.holdings, &self.repairer.attendance, header);
    }

    /// A client waits for this root, and may have named its slot. Gives the answer if memory has it.
    pub(crate) fn on_request(
        &mut self,
        cx: &mut Cx,
        root: Root,
        slot: Option<Slot>,
    ) -> Option<Answer> {
        self.headers.on_request(cx, &mut self.holdings, &self.repairer.attendance, root, slot)
    }

    pub(crate) fn on_request_ended(&mut self, root: Root) {
        self.holdings.requests.remove(&root);
    }

    pub(crate) fn on_testimony(&mut self, cx: &mut Cx, testimony: Testimony) {
        self.pins.dating.on_testimony(cx, &mut self.holdings, testimony);
    }

    /// Notes the start or the end of a partition. It must follow every change of the view.
    pub(crate) fn follow_partition(&mut self, cx: &mut Cx) {
        self.repairer.follow_partition(cx, &mut self.holdings, &self.headers);
    }

    /// Reads the lists that a waiting client may need.
    pub(crate) fn read_lists(&mut self, cx: &mut Cx) {
        self.repairer.read_lists(cx, &mut self.holdings, &self.headers);
    }

    pub(crate) fn supply(&mut self, cx: &mut Cx, supply: Supply) {
        if let Err((supply, error)) = self.pins.supply(cx, &mut self.holdings, supply) {
            self.refuse_supply(cx, supply, error);
        }
    }

    fn refuse_supply(&mut self, cx: &mut Cx, supply: Supply, error: SupplyError) {
        let Supply { block, askers, .. } = supply;
        let commitment = block.commitment();
        // A block that has a header, or that a client waits for, is kept as if it had been fetched.
        self.on_verdict(cx, commitment, &Verdict::Available(block.clone()), Timing::default());
        if !askers.is_empty() {
            cx.command(Command::Lend(block, askers));
        }
        cx.outputs.push_back(Output::Supplied(commitment.root(), Err(error)));
    }

    pub(crate) fn set_draining(&mut self, cx: &mut Cx, is_draining: bool) {
        self.handover.set_draining(cx, &self.holdings, &self.repairer, is_draining);
    }

    /// A validator has refused this node's key, and has named the slot by which its own blocks expire.
    pub(crate) fn on_refused(&mut self, peer: PeerId, slot: Slot) {
        self.handover.on_refused(peer, slot);
    }

    /// Stops a drain waiting for the parts of blocks that searches have found `lost` since a time.
    pub(crate) fn waive_parts(&mut self, lost: impl Fn(Root, Time) -> bool) {
        self.handover.waive_parts(&self.holdings, lost);
    }

    pub(crate) fn set_standby(&mut self, cx: &Cx, is_standby: bool) {
        self.handover.is_standby = is_standby;
        if is_standby {
            self.repairer.attendance.on_twin(cx);
            self.on_outdated();
        }
    }

    /// Another process or disk may have confirmed blocks with this key until now.
    pub(crate) fn on_outdated(&mut self) {
        self.repairer.attendance.recovery.is_on = true;
    }

    /// Asks every process that stands by at this node for a block.
    pub(crate) fn ask_standbys(&mut self, cx: &mut Cx, root: Root) {
        self.standby.pulls.ask(cx, root);
    }
}
