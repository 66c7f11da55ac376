//! The rule that keeps an honest key from signing two roots for a slot.

use swell_codec::Root;
use swell_types::seam::{Command, Report, Standing};
use swell_types::*;

/// Something for the live path or the disk to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// For the live path.
    Live(Command),
    /// Keep these spans of other validators' signatures on disk. They cover all earlier ones.
    Witnessed(Vec<Span>),
}

/// One node's signer, and its record of what other keys have signed.
pub struct Signer {}

#[allow(unused_variables)]
impl Signer {
    pub fn new(config: Config, members: &Membership, now: Time) -> Self {
        todo!()
    }
    /// Takes every report of the live path.
    pub fn on_report(&mut self, now: Time, members: &Membership, report: &Report) {
        todo!()
    }
    /// Takes each header that custody passes to the live path: from the disk, a list or a reply.
    pub fn on_header(&mut self, now: Time, members: &Membership, header: Checked<Header>) {
        todo!()
    }
    /// The slot, a proposer or a set has changed.
    pub fn on_chain(&mut self, now: Time, members: &Membership) {
        todo!()
    }
    pub fn on_standing(&mut self, standing: Standing) {
        todo!()
    }
    /// Takes what the disk has of [`Output::Witnessed`], and whether it may have more.
    pub fn on_read(&mut self, members: &Membership, spans: &[Span], is_unread: bool) {
        todo!()
    }
    /// True while custody, which also has headers, is partly unread.
    pub fn on_custody_unread(&mut self, is_unread: bool) {
        todo!()
    }
    /// Custody is about to delete headers. Gives the spans that must be synced first, unless the disk has them.
    pub fn before_delete(&mut self, now: Time, claims: &[ClaimKey]) -> Option<Vec<Span>> {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }

    /// Checks peers' evidence for `slot`. The driver also checks the synced record.
    pub fn may_sign(
        &self,
        now: Time,
        members: &Membership,
        slot: Slot,
        root: Option<Root>,
    ) -> Result<(), PublishError> {
        todo!()
    }
    /// The root that this key is known to have signed for a slot.
    pub fn signed(&self, slot: Slot) -> Option<Root> {
        todo!()
    }
    /// True once the wait for evidence is over, unless this process stands by.
    pub fn is_ready(&self, now: Time) -> bool {
        todo!()
    }
    pub fn is_standby(&self, now: Time) -> bool {
        todo!()
    }
}
