//! Reads the lists of the processes that stand by at this node.
//!
//! The first question goes to all of them, so an answer also shows that there is one. A pass goes on page by page.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::Spare;
use swell_types::wire::repair::HEADERS_PER_PAGE;
use swell_types::{BlockId, Header, PeerId, Time};

use super::send;
use crate::cx::Cx;
use crate::holdings::Holdings;
use crate::ledger::Blocks;

const FIRST_PAGE_EVERY: Duration = Duration::from_secs(1);
/// A standby gains no header, so its whole list is read again only this seldom.
const PASS_EVERY: Duration = Duration::from_secs(30);
/// A standby that has given no page for this long has gone.
const SILENCE: Duration = Duration::from_secs(3);
/// After so many pages, no pass goes on until the next tick. A liar's list may be endless.
const PAGES_PER_TICK: usize = 16;

#[derive(Clone, Copy, Debug, Default)]
struct Pass {
    /// The last item that has come, while a pass runs.
    after: Option<BlockId>,
    /// True once the last question has had its answer.
    is_answered: bool,
    heard_at: Time,
    next_pass_at: Time,
}

#[derive(Clone, Debug, Default)]
pub struct StandbyLists {
    standbys: BTreeMap<PeerId, Pass>,
    ask_at: Time,
    questions: u32,
    pages_in_tick: usize,
}

impl StandbyLists {
    pub fn has_standby(&self) -> bool {
        !self.standbys.is_empty()
    }

    fn compare(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        to: Option<PeerId>,
        after: Option<BlockId>,
    ) {
        let id = self.questions.wrapping_add(1);
        self.questions = id;
        let ranges = holdings.ledger.list(Blocks::Known).ranges(id, after);
        send(cx, to, Spare::Compare { id, ranges });
    }

    pub fn on_tick(&mut self, cx: &mut Cx, holdings: &Holdings) {
        self.pages_in_tick = 0;
        self.standbys.retain(|_, pass| cx.now - pass.heard_at < SILENCE);
        let (asks_all, mut questions) = (cx.now >= self.ask_at && !cx.is_follower(), Vec::new());
        if asks_all {
            self.ask_at = cx.now + FIRST_PAGE_EVERY;
            questions.push((None, None));
        }
        for (&peer, pass) in &mut self.standbys {
            pass.is_answered &= !asks_all && pass.after.is_none();
            questions.extend(pass.after.map(|after| (Some(peer), Some(after))));
        }
        questions.into_iter().for_each(|(to, after)| self.compare(cx, holdings, to, after));
    }

    /// Takes a page, and says whether it was expected. [`go_on`](Self::go_on) must then follow its headers.
    pub fn on_page(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        after: Option<BlockId>,
        headers: &[(Header, u64)],
    ) -> bool {
        let pass = self.standbys.entry(peer).or_default();
        if pass.is_answered || pass.after != after {
            return false;
        }
        (pass.is_answered, pass.heard_at, pass.after) = (true, cx.now, None);
        if cx.now >= pass.next_pass_at {
            match headers.get(HEADERS_PER_PAGE - 1) {
                Some((last, _)) => pass.after = Some(last.id()),
                None => pass.next_pass_at = cx.now + PASS_EVERY,
            }
        }
        self.pages_in_tick += 1;
        true
    }

    /// Asks for a standby's next page, if its pass has one and this tick has room.
    pub fn go_on(&mut self, cx: &mut Cx, holdings: &Holdings, peer: PeerId) {
        if let Some(pass) = self.standbys.get_mut(&peer)
            && let Some(after) = pass.after.filter(|_| self.pages_in_tick < PAGES_PER_TICK)
        {
            pass.is_answered = false;
            self.compare(cx, holdings, Some(peer), Some(after));
        }
    }
}
