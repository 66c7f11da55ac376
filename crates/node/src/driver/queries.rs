//! Carries clients' queries to the protocol, and its replies back. Nothing is decided here.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use swell_protocol::{Faults, Input, MAX_QUERIES, Query, QueryId, QueryLimit, Reason, Reply};
use tokio::sync::oneshot;

use super::Driver;
use super::clients::MIN_SWEEP_GAP;

/// A call that is being polled shows that this often.
pub const ATTENDANCE_GAP: Duration = Duration::from_secs(1);
/// One that has not for between one and two of these loses its place. It asks again when it is next polled.
const ATTENDANCE_PATIENCE: Duration = Duration::from_secs(3);

/// While queries are pending, the protocol's knowledge of the driver's faults is no older than this.
const FAULTS_GAP: Duration = Duration::from_millis(20);

/// A node is not ready while its disk has been at one job for this long.
pub const SLOW_DISK: Duration = Duration::from_secs(5);

/// A client's end of a pending query.
pub struct Ticket {
    pub id: QueryId,
    pub reply: oneshot::Receiver<Reply>,
    pub is_attended: Arc<AtomicBool>,
}

struct Caller {
    reply: oneshot::Sender<Reply>,
    is_attended: Arc<AtomicBool>,
}

/// The clients whose queries are pending.
pub struct Callers {
    all: HashMap<QueryId, Caller>,
    last_id: u64,
    swept_at: Instant,
    attendance_at: Instant,
    /// What the protocol was last told, and when that was last found to be true.
    faults: (Faults, Instant),
}

impl Default for Callers {
    fn default() -> Self {
        let now = Instant::now();
        let faults = (Faults::default(), now);
        Self { all: HashMap::new(), last_id: 0, swept_at: now, attendance_at: now, faults }
    }
}

impl Driver {
    /// Puts a query, whose deadline is in real time.
    pub fn query(&mut self, mut query: Query, deadline: Instant) -> Ticket {
        let callers = &self.clients.callers;
        if callers.all.len() >= MAX_QUERIES / 2 && self.now.real - callers.swept_at >= MIN_SWEEP_GAP
        {
            self.sweep_callers();
        }
        self.report_faults();
        let (callers, (sender, reply)) = (&mut self.clients.callers, oneshot::channel());
        callers.last_id += 1;
        let (id, is_attended) = (QueryId(callers.last_id), Arc::new(AtomicBool::new(true)));
        callers.all.insert(id, Caller { reply: sender, is_attended: is_attended.clone() });
        if let Query::Block(get) = &mut query {
            get.grace = self.clock.protocol(get.grace);
            get.evidence_patience = get.evidence_patience.map(|it| self.clock.protocol(it));
        }
        let left = deadline.saturating_duration_since(self.now.real);
        self.handle(Input::Query {
            id,
            query,
            deadline: self.now.time + self.clock.protocol(left),
        });
        Ticket { id, reply, is_attended }
    }

    pub fn cancel_query(&mut self, id: QueryId) {
        if self.clients.callers.all.remove(&id).is_some() {
            self.handle(Input::Cancel(id));
        }
    }

    pub(super) fn on_reply(&mut self, id: QueryId, reply: Reply) {
        self.workers.dropped.client += u64::from(matches!(reply, Reply::Busy(QueryLimit::Pending)));
        if let Some(caller) = self.clients.callers.all.remove(&id) {
            caller.reply.send(reply).ok();
        }
    }

    /// Cancels the queries whose callers have gone, or are kept and not polled.
    pub(super) fn sweep_callers(&mut self) {
        let (callers, now) = (&mut self.clients.callers, self.now.real);
        let is_due = now - callers.attendance_at >= ATTENDANCE_PATIENCE;
        if is_due {
            callers.attendance_at = now;
        }
        callers.swept_at = now;
        let is_gone = |it: &Caller| {
            it.reply.is_closed() || (is_due && !it.is_attended.swap(false, Ordering::Relaxed))
        };
        for id in Vec::from_iter(callers.all.iter().filter(|it| is_gone(it.1)).map(|it| *it.0)) {
            self.cancel_query(id);
        }
    }

    /// Keeps the protocol informed for the sake of the pending queries.
    pub(super) fn tend_queries(&mut self) {
        let callers = &self.clients.callers;
        if !callers.all.is_empty() && self.now.real - callers.faults.1 >= FAULTS_GAP {
            self.report_faults();
        }
    }

    /// Tells the protocol all that only the driver knows of the disk and the validator sets.
    pub fn report_faults(&mut self) {
        self.take_disk_news();
        let faults = Faults {
            lacked_slots: self.lacked_slots(),
            unnamed_slots: self.unnamed_slots(),
            is_set_disputed: self.is_set_disputed(),
            may_have_cut_roster: self.may_have_cut_roster(),
            has_file_fault: self.store().lasting_fault().is_some()
                || self.guards.files.fault().is_some()
                || self.sets.is_refused(),
            is_disk_stalled: self.disk.write_time().max(self.disk.read_time()) >= SLOW_DISK
                || self.guards.files.is_frozen(),
            has_guard_fault: self.guards.fault().is_some(),
            has_signed_ahead: self.has_signed_ahead(),
            lost_blocks: self.feeder.lost_blocks(),
        };
        let told = &mut self.clients.callers.faults;
        told.1 = self.now.real;
        if told.0 != faults {
            told.0 = faults.clone();
            self.handle(Input::Faults(faults));
        }
    }

    pub fn readiness(&mut self) -> Result<(), Reason> {
        self.report_faults();
        self.swarm().readiness(self.now.time)
    }
}
