//! Passes each peer's message to its part: from a link, through a relay, or from a process on standby.

use swell_codec::Commitment;
use swell_types::seam::Command;
use swell_types::wire::repair::{Body, Items, Letter, RelayedPage, Repair, Sequel, Topic};
use swell_types::wire::{List, Spare};
use swell_types::{Checked, Header, Offence, PeerId, Term};

use super::Custodian;
use crate::chain::validator_key;
use crate::cx::Cx;
use crate::drain::Nonce;
use crate::ledger::Digests;
use crate::links;
use crate::pins::Admission;
use crate::repair::{Comparison, Origin, Page};
use crate::standby::{Pulled, Standby};

impl Custodian {
    pub(super) fn on_message(&mut self, cx: &mut Cx, peer: PeerId, message: &Repair) {
        let Self { holdings, pins, repairer, handover, takeovers, .. } = self;
        match *message {
            Repair::Compare { id, topic, ref ranges, pages } => {
                let Some(question) = Comparison::direct(cx, peer, (id, topic), ranges, pages)
                else {
                    return;
                };
                for ((items, sequel), number) in self.pages(cx, question).into_iter().zip(0..) {
                    cx.send(peer, Repair::Page { id, number, items, sequel });
                }
                if topic == Topic::Blocks {
                    self.repairer.on_question(cx, &mut self.holdings, &self.headers, peer, ranges);
                }
            }
            Repair::CompareVia { ref route, ref ranges } => {
                let Some(question) = Comparison::relayed(cx, peer, **route, ranges) else { return };
                for (items, sequel) in self.pages(cx, question) {
                    let page = Box::new(RelayedPage { route: **route, items, sequel });
                    let signature =
                        cx.config.key.sign(&page.signed_bytes(&cx.config.chain, ranges));
                    cx.answer(peer, Repair::PageVia { page, signature });
                }
            }
            Repair::Page { id, number, ref items, sequel } => {
                self.on_page(cx, Page { peer, place: (id, number), sequel }, items);
            }
            Repair::PageVia { ref page, signature } => {
                if let Some(checked) = repairer.on_relayed_page(cx, peer, page, signature) {
                    self.on_page(cx, checked, &page.items);
                }
            }
            Repair::Locate { id, ref prefixes } => holdings.on_locate(cx, peer, id, &prefixes.0),
            Repair::Located { id, ref positions } => {
                repairer.fetcher.on_located(cx, &mut holdings.jobs, peer, id, &positions.0);
            }
            Repair::Check { root } => {
                holdings.on_check(
                    cx,
                    peer,
                    root,
                    repairer.downtime.seen_before.get(&peer).copied(),
                );
            }
            Repair::Holds { .. } if links::is_follower(peer) => {}
            Repair::Holds { root, seen_in } => {
                seen_in.inspect(|&slot| {
                    repairer.downtime.count_holder(cx, holdings, peer, root, slot)
                });
                holdings.on_holder(cx, peer, root);
            }
            Repair::Pins { session, after, upto, ref records } => {
                pins.log.on_pins(cx, holdings, peer, session, (after, upto), &records.0);
            }
            Repair::PinsKept { session, upto } => {
                pins.outbox.on_acknowledged(cx, holdings, peer, session, upto)
            }
            Repair::KeepPins { name } => {
                pins.log.followers.on_name(cx, &mut pins.log.records, peer, name)
            }
            Repair::KeepingPins { .. } if !cx.is_follower() || links::is_follower(peer) => {}
            Repair::KeepingPins { has_records } => {
                pins.on_keeping(cx, holdings, peer);
                if has_records {
                    repairer.on_has_records(cx, holdings, peer);
                }
            }
            Repair::Straggler { ref header } => self.on_straggler(cx, peer, **header),
            Repair::AskMember => Admission::on_ask_member(cx, peer),
            Repair::Member { slot } => pins.admission.on_member(cx, peer, slot),
            Repair::Prolonged { slots } => {
                if pins.admission.on_prolonged(cx, peer, slots) {
                    self.keep_sets(cx);
                }
            }
            Repair::Offer { nonce, ref blocks } => self.on_offer(cx, peer, nonce, &blocks.0),
            Repair::Confirm { nonce, ref blocks, ref signature } => {
                handover.on_confirm(cx, holdings, peer, nonce, &blocks.0, signature);
            }
            Repair::Challenge { root, ref chunks } => {
                handover.on_challenge(cx, holdings, peer, root, chunks)
            }
            Repair::Shown { root, digest } => {
                takeovers.on_shown(cx, &mut holdings.trust, peer, root, digest)
            }
            Repair::Part { nonce, root, ref chunks } => {
                takeovers.on_part(holdings, peer, nonce, root, chunks)
            }
            Repair::Relayed { ref letter, signature } => {
                if let Some(sender) = self.forwarder.receive(cx, peer, letter, signature) {
                    self.on_relayed(cx, peer, sender, letter);
                }
            }
        }
    }

    /// An upstream or a validator has accepted a header that may be about to expire.
    fn on_straggler(&mut self, cx: &mut Cx, peer: PeerId, header: Header) {
        let is_source = match cx.is_follower() {
            true => peer.index() < cx.config.upstreams.len(),
            false => !crate::links::is_follower(peer),
        };
        if !is_source || self.holdings.is_accepted(&header) {
            return;
        }
        let Some(checked) = Checked::header(header, &cx.config.chain) else {
            return cx.command(Command::Ban(peer, Offence::BadHeader));
        };
        self.on_header(cx, checked);
        // Its list names it as a holder, and vouches for a header whose proposer this node was not told.
        self.repairer.read_blocks(cx.now, peer);
        self.repairer.ask_for_lists(cx, &mut self.holdings);
    }

    /// The pages that answer a comparison.
    fn pages(&mut self, cx: &mut Cx, question: Comparison) -> Vec<(Items, Sequel)> {
        let Self { holdings, pins, .. } = self;
        let (peer, records) = (question.peer, &pins.log.records);
        let mut pages = match question.topic {
            Topic::Blocks => {
                question.pages(holdings.list_for(peer), |places| holdings.items(cx, places))
            }
            Topic::Pins => {
                let (owner, empty) = (pins.log.followers.owner(cx, peer), Digests::default());
                question.pages(
                    owner.and_then(|owner| records.list(owner)).unwrap_or(&empty),
                    |places| {
                        let found =
                            places.iter().filter_map(|it| records.get(cx.now, owner?, it.root));
                        Items::Pins { records: List(found.collect()) }
                    },
                )
            }
        };
        if let Some((_, end @ Sequel::End)) = pages.last_mut() {
            *end = match question.topic {
                Topic::Pins if records.is_unread => Sequel::Unread,
                Topic::Pins => Sequel::End,
                Topic::Blocks if holdings.is_unread() => Sequel::Unread,
                // An emptied keeper is not ready until it has this node's records, since this disk may go next.
                Topic::Blocks if pins.outbox.is_catching_up(peer) => Sequel::Soon,
                Topic::Blocks => self.repairer.end_of_list(cx, holdings, &self.headers, peer),
            };
        }
        pages
    }

    fn on_page(&mut self, cx: &mut Cx, page: Page, items: &Items) {
        let Self { holdings, pins, repairer, .. } = self;
        pins.on_page(cx, page.peer);
        let is_taken = match items {
            Items::Blocks { headers, sets } => {
                repairer.on_headers(cx, holdings, &mut self.headers, page, &headers.0, &sets.0)
            }
            Items::Pins { records } => repairer.on_records(cx.now, page, &records.0, |record| {
                pins.on_own_record(cx, holdings, page.peer, record)
            }),
        };
        if is_taken && page.sequel.coverage().is_some() {
            repairer.run_check(cx, holdings, &self.headers);
            self.end_round(cx);
        } else if is_taken {
            repairer.ask_for_lists(cx, holdings);
        }
    }

    fn on_offer(&mut self, cx: &mut Cx, peer: PeerId, nonce: Nonce, blocks: &[(Commitment, Term)]) {
        let Some(key) = validator_key(cx, peer) else { return };
        let Self { holdings, headers, pins, repairer, takeovers, .. } = self;
        let mut room = takeovers.begin_offer(cx, &holdings.jobs, peer, nonce);
        for &block in blocks {
            if takeovers.take(cx, holdings, pins, (peer, key), block, &mut room) {
                let root = block.0.root();
                // This node may have passed the header over, as that of a set which it was not in.
                if let Some(header) = headers.candidates.latest(root) {
                    headers.judge(cx, holdings, &repairer.attendance, &header);
                }
                if let Some(link) =
                    takeovers.list_to_read(cx, holdings, repairer.blocks(), peer, root)
                {
                    repairer.read_blocks(cx.now, link);
                }
            }
        }
        takeovers.end_offer(cx, holdings, repairer.blocks(), peer, nonce, blocks);
    }

    /// A relay has brought a message of a drain, which its sender has signed.
    fn on_relayed(&mut self, cx: &mut Cx, relay: PeerId, sender: PeerId, letter: &Letter) {
        let Self { holdings, handover, takeovers, .. } = self;
        match letter.body {
            Body::Offer { ref blocks } => {
                takeovers.routes.on_offer(cx.now, sender, relay, letter);
                match blocks.0.is_empty() {
                    true => takeovers.routes.confirm(cx, sender, Vec::new()),
                    false => self.on_offer(cx, sender, letter.nonce, &blocks.0),
                }
            }
            Body::Confirm { .. } => handover.on_relayed_confirm(cx, holdings, sender, letter),
            Body::Challenge { root, ref chunks } => {
                handover.on_challenge(cx, holdings, sender, root, chunks)
            }
            Body::Shown { root, digest } => {
                takeovers.on_shown(cx, &mut holdings.trust, sender, root, digest)
            }
            Body::Part { root, ref chunks } => {
                takeovers.on_part(holdings, sender, letter.nonce, root, chunks)
            }
        }
    }

    /// A message has come on a connection that is set aside.
    pub(crate) fn on_spare(&mut self, cx: &mut Cx, peer: PeerId, message: Spare) {
        let Self { holdings, standby: Standby { lists, pulls, serving, .. }, .. } = self;
        match message {
            Spare::Ask { root } => serving.on_ask(cx, holdings, peer, root),
            Spare::Want { root, chunks } => serving.on_want(cx, holdings, peer, root, &chunks),
            Spare::Compare { id, ranges } => serving.on_compare(cx, holdings, peer, id, &ranges),
            Spare::Has { commitment, term } => pulls.on_has(cx, holdings, peer, commitment, term),
            Spare::Proof { .. } | Spare::Chunk { .. } => {
                let Some(Pulled { commitment, term, pieces }) = pulls.on_pulled(cx, peer, message)
                else {
                    return;
                };
                if let Some(key) = validator_key(cx, peer)
                    && holdings.lacks_block(commitment.root())
                    && self.takeovers.adopt_offered(
                        cx,
                        holdings,
                        &mut self.pins.dating,
                        key,
                        commitment,
                        term,
                    )
                {
                    holdings.on_chunks(cx, commitment, &pieces);
                }
                pulls.begin_next(cx, holdings, peer);
            }
            Spare::Page { after, headers } => {
                if lists.on_page(cx, peer, after, &headers.0) {
                    let origin = Origin { peer, sets: &[], is_awaited: false };
                    for item in headers.0 {
                        self.repairer.on_listed(cx, holdings, &mut self.headers, origin, item);
                    }
                    lists.go_on(cx, holdings, peer);
                }
            }
        }
    }
}
