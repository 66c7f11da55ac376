//! Finding the holders of a root, for clients, for peers that cannot reach them, and for repair.
//!
//! A search widens in three steps: it sends `Find` to its links, dials strangers, and asks a link to relay
//! the question to validators that it cannot dial. Every peer replies, also if it has nothing. The search
//! lasts as long as somebody waits, and asks every link again at a fixed interval.

mod certificate;
mod pacing;
mod query;
mod wanted;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;
use swell_types::quorum::Weight;
use swell_types::seam::Command;
use swell_types::wire::lookup::{Find, Found, Reply};
use swell_types::{
    Certificate, Checked, Dropped, Header, Membership, Offence, PeerId, Receipt, Time,
};

use self::certificate::Download;
pub use self::certificate::send_page;
use self::pacing::Pacer;
pub use self::query::{Client, Query, Request};
pub use self::wanted::Wanted;
use crate::cx::Cx;
use crate::links;

/// A relayed search ends this long after its last question, unless the block is coming.
const REQUEST_TIME: Duration = Duration::from_secs(5);
/// This many searches are relayed for one validator, for one follower, and for all together.
const MAX_REQUESTS_OF_VALIDATOR: usize = 32;
const MAX_REQUESTS_OF_FOLLOWER: usize = 256;
const MAX_RELAYED_ROOTS: usize = 4096;

/// All of a node's searches.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// The driver bounds clients' roots, and the ledger those of repair.
    queries: BTreeMap<Root, Query>,
    /// How many searches are relayed for each peer, as of the last tick and the questions since.
    request_counts: BTreeMap<PeerId, usize>,
    pacer: Pacer,
    /// Certificates are fetched one at a time.
    download: Option<Download>,
}

impl Search {
    pub fn get(&self, root: Root) -> Option<&Query> {
        self.queries.get(&root)
    }

    pub fn get_mut(&mut self, root: Root) -> Option<&mut Query> {
        self.queries.get_mut(&root)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Root, &Query)> {
        self.queries.iter().map(|(&root, query)| (root, query))
    }

    fn entry(&mut self, now: Time, root: Root) -> &mut Query {
        self.queries.entry(root).or_insert_with(|| Query::new(now))
    }

    /// A client waits for a root until then.
    pub fn add_client(&mut self, now: Time, root: Root, until: Time) -> &mut Client {
        let query = self.entry(now, root);
        if !query.is_own() && query.requests.is_empty() {
            // An earlier search has ended since the last tick, and its offers and progress with it.
            *query = Query::new(now);
        }
        let client = query.client.get_or_insert(Client { since: now, until, slot: None });
        client.until = client.until.max(until);
        client
    }

    /// These are now all the roots whose holders repair needs.
    pub fn set_repairs(&mut self, now: Time, roots: impl Iterator<Item = Root>) {
        self.queries.values_mut().for_each(|query| query.is_for_repair = false);
        roots.for_each(|root| self.entry(now, root).is_for_repair = true);
    }

    /// Relays a peer's question. Returns false if there is no room for it.
    pub fn add_request(&mut self, cx: &mut Cx, peer: PeerId, find: Find) -> bool {
        let Find { root, stamp, scope } = find;
        if self.get(root).is_none_or(|query| !query.requests.contains_key(&peer)) {
            let most = match links::is_follower(peer) {
                true => MAX_REQUESTS_OF_FOLLOWER,
                false => MAX_REQUESTS_OF_VALIDATOR,
            };
            let count = self.request_counts.entry(peer).or_default();
            // A peer's first request always has room, so that others cannot shut it out.
            if *count >= most || (*count > 0 && self.queries.len() >= MAX_RELAYED_ROOTS) {
                cx.command(Command::Dropped(Dropped::Request));
                return false;
            }
            *count += 1;
        }
        let request = Request { scope, stamp, until: cx.now + REQUEST_TIME, replied: None };
        self.entry(cx.now, root).requests.insert(peer, request);
        true
    }

    /// Takes a reply. Returns its header, if that is signed and new to this search.
    pub fn on_found(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        found: &Found,
    ) -> Option<Checked<Header>> {
        let query = self.queries.get_mut(&found.root)?;
        let asked_at = Time::from_nanos(found.stamp);
        let exchange = query.exchanges.get_mut(&peer).filter(|it| Some(asked_at) <= it.sent_at)?;
        (exchange.reply, exchange.has_certificate) =
            (Some((found.reply, asked_at)), found.has_certificate);
        if matches!(found.reply, Reply::Have | Reply::Part { .. } | Reply::Fetching) {
            exchange.offered_at.get_or_insert(cx.now);
        }
        let commitment = found.header.map(|header| header.commitment).or(found.commitment);
        let commitment = commitment.filter(|commitment| commitment.root() == found.root)?;
        if !matches!(query.commitment, Some((_, true))) {
            let is_within_limit = commitment.layout().block_bytes() <= cx.config.max_block_bytes;
            // A follower counts no stake, so it goes by its own client.
            let is_own_wish = cx.is_follower() && query.client.is_some();
            let is_allowed = is_within_limit || is_own_wish || has_honest_holder(query, cx.members);
            query.commitment = Some((commitment, is_allowed));
        }

        let header =
            found.header.filter(|it| query.header.is_none_or(|known| it.slot > known.slot))?;
        let exchange = query.exchanges.get_mut(&peer)?;
        exchange.checks_left = exchange.checks_left.checked_sub(1)?;
        let Some(checked) = Checked::header(header, &cx.config.chain) else {
            cx.command(Command::Ban(peer, Offence::BadHeader));
            return None;
        };
        let epoch = cx.members.schedule_of(header.slot);
        if header.slot <= *cx.members.calendar().live(cx.frontier()).end()
            && (cx.members.was_proposer(header.slot, header.proposer)
                || cx.members.epoch_of(header.slot).is_none()
                || epoch.is_some_and(|epoch| epoch.may_propose(header.slot, &header.proposer)))
        {
            query.header = Some(header);
        }
        Some(checked)
    }

    /// Asks a peer for a root's certificate, unless one is already being fetched.
    pub fn want_certificate(&mut self, cx: &mut Cx, root: Root) {
        let query = self.queries.get_mut(&root).filter(|_| self.download.is_none());
        let mut exchanges = query.into_iter().flat_map(|query| &mut query.exchanges);
        if let Some((&peer, exchange)) = exchanges.find(|(_, exchange)| exchange.has_certificate) {
            exchange.has_certificate = false;
            self.download = Some(Download::start(cx, peer, root));
        }
    }

    /// Takes a page of receipts. Returns the certificate once it is complete.
    pub fn on_receipts(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        page: (&Header, u32, &[Receipt]),
    ) -> Option<Arc<Certificate>> {
        let certificate = self.download.as_mut()?.on_page(cx, peer, page)?;
        self.download = None;
        let query = self.queries.get_mut(&certificate.header.id().root)?;
        query.commitment = Some((certificate.header.commitment, true));
        query.certificate = Some(certificate.clone());
        Some(certificate)
    }

    /// A new link is asked at once, since it may last only a few round trips.
    pub fn on_link_up(&mut self, cx: &mut Cx, peer: PeerId) {
        self.queries.values_mut().for_each(|query| query.on_link_up(peer));
        self.pacer.ask_new_link(cx, peer, &mut self.queries);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.queries.values_mut().for_each(|query| _ = query.requests.remove(&peer));
        self.request_counts.remove(&peer);
    }

    /// Ends the searches that nobody waits for. Returns the roots whose last client has gone.
    pub fn expire(&mut self, cx: &Cx) -> Vec<Root> {
        let mut abandoned = Vec::new();
        self.request_counts.clear();
        self.queries.retain(|&root, query| {
            abandoned.extend(query.client.take_if(|client| client.until < cx.now).map(|_| root));
            if !query.requests.is_empty() && !query.is_coming(cx) {
                query.requests.retain(|_, request| request.until >= cx.now);
            }
            query.requests.keys().for_each(|&it| *self.request_counts.entry(it).or_default() += 1);
            query.is_own() || !query.requests.is_empty()
        });
        abandoned
    }

    /// Sends the questions that are due, for the roots that this node `lacks`.
    pub fn on_tick(&mut self, cx: &mut Cx, wanted: &Wanted, lacks: impl Fn(Root) -> bool) {
        self.download.take_if(|download| download.has_stalled(cx.now));
        self.pacer.on_tick(cx, &mut self.queries, &self.request_counts, wanted, lacks);
    }
}

/// True if so many hold a block that one of them is honest, which shows that the limit was once higher.
fn has_honest_holder(query: &Query, members: &Membership) -> bool {
    let holders = Vec::from_iter(query.replied(|it| matches!(it, Reply::Have | Reply::Fetching)));
    members.epochs().iter().filter(|epoch| epoch.first_slot() <= members.slot()).any(|epoch| {
        let count = holders.iter().filter(|&&peer| epoch.validator(peer).is_some()).count();
        Weight::of(epoch, holders.iter().copied()).includes_honest()
            || Weight::by_count(count, epoch.roster().validators().len()).includes_honest()
    })
}
