//! The part of a client that puts [questions](crate::asking) to its node, and records the replies.
//!
//! It acts only in turns that the node has anyway, so it wakes no process. Each comes within a quarter of a second.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_protocol::{
    Answer, BlockName, BlockQuery, Query, QueryId, Reply, StreamQuery, Threshold,
};

use super::Stage;
use crate::asking::{Questions, Scribe};
use crate::chain::Chain;
use crate::history::{self, Digest, Event, Question};

/// The ids of a client's gets are below this.
const FIRST_ID: u64 = 1 << 32;

pub(super) struct Asker {
    me: usize,
    /// A liar's replies are promised nothing, so its client asks nothing.
    questions: Option<Questions>,
    next_id: u64,
    /// When each open question was asked.
    open: BTreeMap<QueryId, Duration>,
    /// Their signatures are checked after the turn, which would otherwise be charged for that.
    pub replies: Vec<(QueryId, Reply)>,
}

impl Asker {
    pub fn new(stage: &Stage, me: usize) -> Self {
        let questions = stage.honest[me].then(|| Questions::new(&stage.plan, me));
        Self { me, questions, next_id: FIRST_ID, open: BTreeMap::new(), replies: Vec::new() }
    }

    /// The question that is due, with its id and its timeout.
    pub fn ask(&mut self, now: Duration, stage: &Stage) -> Option<(QueryId, Question, Duration)> {
        let questions = self.questions.as_mut().filter(|it| it.next_at <= now)?;
        let (question, timeout) = questions.draw(&stage.plan, now, &stage.signed);
        let id = QueryId(self.next_id);
        self.next_id += 1;
        self.open.insert(id, now);
        Some((id, question, timeout))
    }

    /// The record of a reply. One that nobody waits for is recorded too, for the checker to find.
    pub fn note(&mut self, now: Duration, stage: &Stage, id: QueryId, reply: Reply) -> Event {
        let asked_at = self.open.remove(&id).unwrap_or(now);
        let scribe = Scribe { plan: &stage.plan, chain: &stage.foreseen };
        let declined = |reason: &str| history::Reply::Declined { reason: reason.into() };
        let reply = match reply {
            Reply::Verdict(root, answer) => {
                history::Reply::Verdict { root: root.into(), answer: verdict(stage, root, &answer) }
            }
            Reply::Header(header) => scribe.header(&header),
            Reply::SlotBlocks(list) => scribe.list(&list),
            Reply::Certificate(certificate) => scribe.certificate(&certificate, self.me, asked_at),
            Reply::Missing => history::Reply::Missing,
            Reply::Expired => history::Reply::Expired,
            Reply::Withdrawn => history::Reply::Withdrawn,
            Reply::Retry(reason) => declined(reason.word()),
            Reply::NotCertified => declined("not_certified"),
            Reply::Uncertifiable => declined("uncertifiable"),
            other => declined(&format!("{other:?}")),
        };
        Event::Reply { id: id.0, reply }
    }

    /// The node has died, and every open question with it.
    pub fn break_off(&mut self) {
        self.open.clear();
    }
}

/// A verdict as a history has it.
pub(super) fn verdict(stage: &Stage, root: Root, answer: &Answer) -> history::Answer {
    match answer {
        Answer::Available(bytes) => history::Answer::Available {
            digest: stage.library.digest(root, bytes),
            size_bytes: bytes.len(),
        },
        Answer::Invalid(_) => history::Answer::Invalid,
    }
}

/// A question as the protocol takes it.
pub(super) fn query(stage: &Stage, question: Question) -> Query {
    let name = |Digest(root), slot: Option<u64>| {
        let root = Root::from_bytes(root);
        slot.map_or(BlockName::Latest(root), |slot| BlockName::InSlot(root, slot, None))
    };
    match question {
        // The slot may be any, so this is not the chain's word that the block is to be kept for it.
        Question::Block { root, slot } => Query::Block(BlockQuery {
            is_trusted: false,
            ..BlockQuery::new(Root::from_bytes(root.0), slot)
        }),
        Question::Header { root, slot } => Query::Header(name(root, slot)),
        Question::SlotBlocks { slot } => Query::SlotBlocks(slot),
        Question::StreamEnd { slot, proposer } => {
            let proposer = Chain::keys(&stage.plan, [proposer]).pop();
            Query::StreamEnd(StreamQuery { slot, proposer, has_slices: false })
        }
        Question::Certificate { root, slot, two_thirds } => Query::Certificate(
            name(root, slot),
            if two_thirds { Threshold::TwoThirds } else { Threshold::OneThird },
        ),
    }
}
