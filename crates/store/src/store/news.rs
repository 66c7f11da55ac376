//! What the protocol has yet to hear from the disk, in the order in which it happened.

use swell_protocol::Input;
use swell_protocol::custody::DiskNews;

use super::Store;
use crate::index::Index;
use crate::mutex::locked;

#[derive(Default)]
pub(crate) struct Outbox {
    inputs: Vec<Input>,
    /// How often the news has been taken. Each time is one *report*.
    reports: u64,
    /// The last [`DiskNews::Unread`].
    is_unread: Option<bool>,
}

impl Store {
    /// What to tell the protocol: the answers to jobs, and all that has been lost or found. The first call gives
    /// what the directory held at the start. It does not touch the disk.
    pub fn take_news(&self) -> Vec<Input> {
        let knows_history = locked(&self.health).knows_history();
        locked(&self.hints).unreported_slot = 0;
        let mut outbox = locked(&self.outbox);
        outbox.inputs.extend(self.witness.take_news());
        let mut index = self.custody.index();
        self.collect(&mut outbox, &mut index);
        let is_unread = !knows_history || index.segments.last_unscanned().is_some();
        match outbox.is_unread.replace(is_unread) {
            Some(before) if before == is_unread => {}
            // The protocol must not act on a loss while it takes the disk for wholly read.
            Some(false) => outbox.inputs.insert(0, DiskNews::Unread(true).into()),
            _ => outbox.inputs.push(DiskNews::Unread(is_unread).into()),
        }
        outbox.reports += 1;
        std::mem::take(&mut outbox.inputs)
    }

    /// True if there is [news](Self::take_news) to take. It does not touch the disk.
    pub fn has_news(&self) -> bool {
        let is_unread = self.is_incomplete();
        let outbox = locked(&self.outbox);
        !outbox.inputs.is_empty()
            || outbox.is_unread != Some(is_unread)
            || self.witness.has_news()
            || self.custody.index().has_news()
    }

    pub(crate) fn reports_taken(&self) -> u64 {
        locked(&self.outbox).reports
    }

    /// Adds an item of news, after every loss and find that the index knows of.
    pub(crate) fn post(&self, news: impl FnOnce(&Index) -> DiskNews) {
        let (mut outbox, mut index) = (locked(&self.outbox), self.custody.index());
        self.collect(&mut outbox, &mut index);
        outbox.inputs.push(news(&index).into());
    }

    /// Adds an item of news that does not depend on the index.
    pub(crate) fn announce(&self, news: DiskNews) {
        locked(&self.outbox).inputs.push(news.into());
    }

    fn collect(&self, outbox: &mut Outbox, index: &mut Index) {
        let news = index.take_news(outbox.reports + 1, &mut locked(&self.ages));
        outbox.inputs.extend(news.into_iter().map(Input::from));
    }
}
