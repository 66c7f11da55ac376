//! What custody tells followers, for those that have no link to ask on.

use swell_types::seam::Command;
use swell_types::wire::Control;
use swell_types::wire::lookup::{Lookup, Summary};
use swell_types::wire::repair::Sequel;
use swell_types::{BlockId, FollowerId, Header, Membership, PeerId, Time};

use super::Custody;
use crate::custodian::Custodian;
use crate::{Listed, Output};

/// Stands for all of those followers. No link has this id.
const READER: FollowerId = FollowerId(u16::MAX);

impl Custody {
    /// The greeting for a new follower, the answer to its poll, and the end of the list of blocks.
    pub fn briefing(&mut self, now: Time, members: &Membership) -> (Vec<Lookup>, Summary, Sequel) {
        let (reader, mut summary, mut end) =
            (READER.connection(), Summary::default(), Sequel::Unread);
        self.run(now, members, |parts, cx| {
            let local = parts.local(cx);
            summary = parts.monitor.brief(cx, local, reader);
            let Custodian { holdings, headers, repairer, .. } = &mut parts.custodian;
            if !holdings.is_unread() {
                end = repairer.end_of_list(cx, holdings, headers, reader);
            }
        });
        let mut notes = Vec::new();
        self.outputs.retain(|output| match output {
            Output::Live(Command::Send(peer, message)) if *peer == reader => {
                if let Control::Lookup { message } = &**message {
                    notes.push(message.clone());
                }
                false
            }
            _ => true,
        });
        (notes, summary, end)
    }

    /// The blocks that this node lists to a follower, in order.
    pub fn listed_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.custodian().holdings.list_for(READER.connection()).items(0)
    }

    /// What it says of one of those.
    pub fn listed(
        &self,
        now: Time,
        members: &Membership,
        block: BlockId,
    ) -> Option<(Header, Listed)> {
        let (header, state) = self.custodian().holdings.item(&self.env(now, members), block)?;
        Some((header, Listed::unpack(state)))
    }

    /// When the running pass through a peer's list of blocks began.
    pub fn reading_since(&self, peer: PeerId) -> Option<Time> {
        self.custodian().repairer.blocks().progress(peer).map(|it| it.0)
    }
}
