//! Puts a query to the protocol, and waits for its reply. Every answer is decided there.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use swell_protocol::{ProposerError, Query, QueryLimit, Reason, Reply};
use tokio::time::{timeout, timeout_at};

use super::Node;
use crate::clock::MAX_TIMEOUT;
use crate::driver::inbox::Mailer;
use crate::driver::queries::{ATTENDANCE_GAP, Ticket};
use crate::error::Error;
use crate::shed::Shed;

/// The network thread has this long after a query's deadline to reply. A get is promised to end within 0.5 s.
pub(crate) const GRACE: Duration = Duration::from_millis(300);

/// A query that the protocol has. Dropping it cancels the query.
struct Pending<'a>(Option<Ticket>, &'a Mailer);

impl Pending<'_> {
    /// There is no reply if the node has stopped, or has given the place of a call that was not polled to another.
    async fn reply(mut self) -> Option<Reply> {
        loop {
            let ticket = self.0.as_mut()?;
            if let Ok(reply) = timeout(ATTENDANCE_GAP, &mut ticket.reply).await {
                self.0 = None;
                return reply.ok();
            }
            ticket.is_attended.store(true, Ordering::Relaxed);
        }
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        if let Some(Ticket { id, .. }) = self.0 {
            self.1.send_blocking(move |driver| driver.cancel_query(id));
        }
    }
}

impl Node {
    /// The protocol's reply, unless that is a refusal which any query can get.
    pub(crate) async fn query(&self, query: Query, patience: Duration) -> Result<Reply, Error> {
        let deadline = Instant::now() + patience.min(MAX_TIMEOUT);
        let reply = loop {
            let attempt = async {
                let ticket = self.ask(move |driver| driver.query(query, deadline)).await?;
                Ok::<_, Error>(Pending(Some(ticket), &self.0.mailer).reply().await)
            };
            let last_moment = deadline.max(Instant::now()) + GRACE;
            let Ok(reply) = timeout_at(last_moment.into(), attempt).await else {
                return Err(self.shed(Shed::Unresponsive, Error::Unresponsive));
            };
            if let Some(reply) = reply? {
                break reply;
            }
        };
        Err(match (reply, query) {
            (Reply::Retry(Reason::Unreadable), _) => self.shed(Shed::Unreadable, Error::Unreadable),
            (Reply::Retry(reason), _) => reason.into(),
            (Reply::Busy(QueryLimit::Searches), _) => self.shed(Shed::Search, Error::Busy),
            (Reply::Busy(QueryLimit::Pending), _) => Error::Busy,
            (Reply::TooLarge(bytes), _) => Error::OverLimit { bytes, max: self.max_block_bytes() },
            (Reply::NotCertified, _) => Error::NotCertified,
            (Reply::Uncertifiable, _) => Error::Uncertifiable,
            (Reply::NoValidatorSet(slot), _) => Error::NoValidatorSet(slot),
            (Reply::SeveralProposers, Query::StreamEnd(stream)) => {
                ProposerError::Several(stream.slot).into()
            }
            (reply, _) => return Ok(reply),
        })
    }
}
