//! The network thread: it owns the protocol and the transport, and never waits for anything else.
//!
//! Each turn takes in errands and datagrams, sends what the protocol has ready, and hands slow work
//! to the workers. [`sleep`] decides when the next turn is.

mod addresses;
mod clients;
mod cpu;
pub mod crew;
mod crowding;
mod cut_roster;
mod disk;
mod early;
mod heap;
pub mod inbox;
mod items;
mod locator;
mod prepare;
pub mod queries;
mod requests;
pub mod sets;
mod sleep;
mod snapshot;
pub mod streams;
mod tips;
mod workers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::custody::{self, DiskJob, DiskNews, SupplyError};
use swell_protocol::explain::Origin;
use swell_protocol::wire::Packet;
use swell_protocol::{
    BlockId, Engine, Event, Input, Output, PeerId, PublicKey, PublishError, Reason, Slot, Time,
    live,
};
use swell_store::OpenError;

use crate::clock::{Clock, Now, Timetable};
use crate::error::Error;
use crate::guards::Guards;
use crate::log::Log;
use crate::transport::Transport;
use crate::turn::{self, Host};
pub use addresses::AddressBook;
pub use clients::Clients;
pub use cpu::CpuMeter;
pub use cut_roster::CutCheck;
pub use disk::DiskThreads;
use inbox::Inbox;
pub use items::{Items, SharedStock};
pub use locator::Locator;
pub use prepare::Preparation;
use sets::Sets;
use sleep::Ticker;
pub use workers::Workers;

/// Where there are helpers, about this many packets are read or chosen at a time, so that their work begins early.
const TURN_PACKETS: usize = 512;

/// How often the wall clock is read again, damage is reported, and waits that are over are ended.
const CHORE_INTERVAL: Duration = Duration::from_secs(1);

/// A live block that takes longer than this from its header is logged as late.
const DUE: Duration = Duration::from_secs(2);

/// A stopping node waits this long for the first peer to answer its release, which the proposer's cap may hold back.
/// Without that release, its successor would lose a told slot.
const RELEASE_PATIENCE: Duration = Duration::from_secs(3);

/// How often a stopping node looks whether the disk's last work is done.
const STOP_POLL: Duration = Duration::from_millis(2);

/// How long a stopping node waits to get its grants back. One that does not come stays in force.
const RECALL_PATIENCE: Duration = Duration::from_millis(400);

pub struct Driver {
    pub engine: Box<dyn Engine>,
    pub transport: Transport,
    pub addresses: AddressBook,
    pub locator: Locator,
    pub sets: Sets,
    pub disk: DiskThreads,
    pub guards: Arc<Guards>,
    pub workers: Workers,
    pub items: Items,
    pub clients: Clients,
    pub feeder: crate::feed::Feeder,
    pub clock: Clock,
    /// Absent if the chain advances the slots.
    pub timetable: Option<Timetable>,
    /// The earliest slot that such a chain may still tell.
    pub chain_slot: Slot,
    /// The first slot of this process that the clock or the chain gave, and that was no guess.
    pub first_slot: Option<Slot>,
    /// The proposers that the chain had named to the last process, until a slot begins.
    pub recalled_proposers: Vec<(Slot, PublicKey)>,
    /// How often the disk has refused the drain mark.
    pub failed_drain_marks: u64,
    /// When the process has spent the time that its stop may wait for peers, if it has such a limit.
    pub stop_by: Option<Instant>,
    /// In real time.
    pub tick: Duration,
    pub now: Now,
    pub next_chores: Instant,
    pub preparation: Preparation,
    pub cut_check: CutCheck,
    /// Why it must stop.
    pub refusal: Option<OpenError>,
}

impl Driver {
    /// Runs until it is told to stop, or the data directory proves to be another's, which is an error.
    /// It returns once that is free again.
    pub fn run(mut self, mut inbox: Inbox) -> Result<(), OpenError> {
        heap::ask_for_huge_pages();
        let mut ticker = Ticker::new(&self);
        let mut cpu = CpuMeter::new(self.now.real);
        let mut log = Log::default();
        let mut more = true;
        while !inbox.is_stopping() && self.refusal.is_none() {
            log.intercept();
            let began = Instant::now();
            more = self.turn(&mut inbox, more);
            let rebuild_waits = self.workers.is_behind();
            if let Some(demand) = cpu.after_turn([began, Instant::now()], rebuild_waits) {
                let load = ticker.review(&self, &cpu, demand);
                self.handle(live::Input::CpuLoad(load));
                self.transport.helpers.are_cores_crowded = ticker.is_crowded();
            }
            // On a fast local network, a block would wait longer for helpers than they save.
            self.transport.helpers.is_network_busy =
                cpu.is_busy() && !self.transport.is_fast_and_local;
            self.workers.is_network_idle = !self.transport.helpers.is_network_busy;
            let tick = ticker.after_turn(&self);
            if !more {
                self.sleep(&inbox, tick);
            }
        }
        self.now = self.clock.now();
        turn::stop(&mut self);
        let began = self.now.real;
        let left = self.stop_by.map_or(RELEASE_PATIENCE, |it| it.saturating_duration_since(began));
        let for_release = left.clamp(RECALL_PATIENCE, RELEASE_PATIENCE);
        let patience = |is_heard| if is_heard { RECALL_PATIENCE } else { for_release };
        while self.swarm().awaits_returns()
            && self.now.real < began + patience(self.swarm().is_release_heard())
        {
            self.transport.socket().flush(self.now.real);
            std::thread::sleep(STOP_POLL);
            self.now = self.clock.now();
            turn::exchange(&mut self);
        }
        if let Some(spans) = self.swarm().unsaved_spans() {
            self.store().witness(spans);
        }
        self.disk.submit(self.now.time, DiskJob::Age(Duration::ZERO));
        self.transport.close_all(self.now);
        let (mut store, guards) = (self.disk.store().clone(), self.guards.clone());
        guards.shared.iter().for_each(|shared| shared.stop());
        let refusal = self.refusal.take();
        drop((inbox, self));
        // It is dropped here, since a count of zero would not show that its lock has gone.
        let store = loop {
            match Arc::try_unwrap(store) {
                Ok(store) => break store,
                Err(shared) => store = shared,
            }
            std::thread::sleep(STOP_POLL);
        };
        guards.files.close(&store);
        drop(store);
        refusal.map_or(Ok(()), Err)
    }

    /// Does all that can be done now, and says whether more is waiting. `is_unfinished` is what the last turn said.
    fn turn(&mut self, inbox: &mut Inbox, is_unfinished: bool) -> bool {
        self.now = self.clock.now();
        let has_chores = self.now.real >= self.next_chores;
        if has_chores {
            self.chores();
        }
        self.disk.check(self.now);
        let mut errands = 0;
        while errands < inbox::CAPACITY
            && let Some(errand) = inbox.next()
        {
            // After a pause of the process, a lease must not begin at the time from before it.
            self.now = self.clock.now();
            errand(self);
            errands += 1;
        }
        let mut more = turn::receive(self);
        // Many a tick brings nothing, and asking every part costs as much as a dozen packets do.
        let has_news = is_unfinished || has_chores || errands > 0 || self.transport.has_received();
        if has_news || self.now.time >= self.deadline() {
            self.tend_queries();
            more |= turn::respond(self);
            self.start_work();
            self.workers.rebuild_early(self.now.real, self.engine.swarm().live());
        }
        while let Some(verdict) = self.workers.rebuild_here() {
            self.now = self.clock.now();
            self.handle(verdict);
            more = true;
        }
        if !more && !self.transport.helpers.is_active() {
            self.engine.on_flushed();
        }
        self.transport.socket().flush(self.now.real);
        more || errands == inbox::CAPACITY
    }

    /// When the protocol or the transport has work, if nothing happens.
    fn deadline(&self) -> Time {
        self.engine.deadline().min(self.transport.deadline())
    }

    /// Tells the protocol something, and does what it asks in return.
    pub fn handle(&mut self, input: impl Into<Input>) {
        turn::handle(self, input.into());
    }

    /// Tells the protocol all that the disk has done, lost or found.
    pub fn take_disk_news(&mut self) {
        if self.store().take_renewal() {
            self.list_sets_again();
        }
        for input in self.store().take_news() {
            let has_failed =
                matches!(input, Input::Custody(custody::Input::Disk(DiskNews::Draining(Err(_)))));
            self.failed_drain_marks += u64::from(has_failed);
            if let Input::Custody(custody::Input::Disk(news)) = &input {
                self.feeder.on_disk(news);
            }
            self.handle(input);
        }
        for fetch in self.feeder.fetches(self.engine.swarm()) {
            self.handle(fetch);
        }
    }

    /// Has the disk asked again for whatever it has refused.
    fn retry_reads(&mut self) {
        self.refusal = self.refusal.take().or_else(|| self.store().take_refusal());
        if self.store().has_unread() {
            self.disk.retry();
        }
    }

    fn chores(&mut self) {
        self.clients.sweep();
        self.sweep_callers();
        for block in Vec::from_iter(self.clients.certificates.keys().copied()) {
            self.handle(live::Input::Awaited(block));
        }
        self.take_disk_news();
        self.retry_reads();
        self.addresses.expire_lookups(self.now.real, &mut self.transport);
        self.tend_locator();
        let mut pause = CHORE_INTERVAL;
        if let Some(timetable) = &self.timetable {
            let slot = timetable.slot();
            pause = pause.min(timetable.until(slot + 1));
            self.follow_clock(slot);
        }
        self.tend_sets();
        self.expire_streams();
        self.feeder.tick(self.engine.swarm());
        if self.feeder.take_lag() {
            let scale = self.swarm().live().members().scale();
            self.clients.events.push(crate::Event::Lagged { missed: 0 }, scale);
        }
        self.disk.reserve_ahead(self.now.time, self.engine.swarm(), &self.guards);
        self.guards.warn_of_spare(self.swarm());
        self.guards.files.log_fault();
        self.tend_yielding();
        if self.disk.reserver.is_watching() {
            pause = pause.min(crate::reserver::POLL_GAP / 2);
        }
        self.next_chores = self.now.real + pause;
        self.prepare();
    }

    /// Unlike a chain, a clock can go back. A node that stayed ahead would take every block for stale.
    fn follow_clock(&mut self, slot: Slot) {
        let was = self.swarm().slot();
        if slot != was {
            self.begin_slot(slot);
        }
        if self.swarm().slot() < was {
            tracing::warn!(was, slot, "the clock went back; check what sets it");
        }
    }

    /// An old block that was fetched is not late, however long that took.
    fn log_if_late(&self, BlockId { slot, root, .. }: BlockId, took: Duration) {
        let mut blocks =
            (took > DUE).then(|| self.swarm().explain_slot(slot)).into_iter().flatten();
        if let Some(late) = blocks.find(|of| of.block.root == root && of.origin == Origin::Live) {
            let (ms, bound) = (took.as_millis() as u64, late.bound);
            tracing::info!(slot, %root, ms, ?bound, "a block came late; swell explain says why");
        }
    }
}

impl Host for Driver {
    fn engine(&mut self) -> (&mut dyn Engine, Time) {
        (&mut *self.engine, self.now.time)
    }

    fn read_clock(&mut self) {
        self.now = self.clock.now();
    }

    fn limit_handshakes(&mut self, affordable: Option<usize>) {
        self.transport.limit_handshakes(affordable);
        self.transport.set_idle_uplink(|| self.engine.swarm().live().idle_uplink());
    }

    fn receive(&mut self) -> bool {
        let members = self.engine.swarm().live().members();
        self.transport.slot = members.expiry_slot(members.slot());
        self.transport.receive(self.now, self.send_room())
    }

    fn poll_input(&mut self) -> Option<Input> {
        if let Some(input) = self.locator.poll_input() {
            return Some(input);
        }
        // A source that a follower has found may simply be full.
        self.transport.refusals.retain(|&peer, _| !self.addresses.is_found(peer));
        let beacon = self.transport.poll_beacon().map(|(peer, it)| Input::Beacon(peer, it));
        let spare = |(peer, message)| custody::Input::Spare(peer, message).into();
        let refused = |(peer, slot)| custody::Input::Refused(peer, slot).into();
        beacon
            .or_else(|| self.transport.refusals.pop_first().map(refused))
            .or_else(|| self.transport.poll_spare().map(spare))
            .or_else(|| self.transport.poll_path().map(|(peer, path)| Input::Path(peer, path)))
            .or_else(|| {
                let input = self.transport.poll_input()?;
                self.locator.observe(&input, &self.transport, |peer| self.addresses.key_of(peer));
                Some(Input::Live(input))
            })
    }

    fn are_cores_crowded(&self) -> bool {
        self.transport.helpers.are_cores_crowded
    }

    fn send_room(&self) -> usize {
        if self.transport.helpers.may_help() { TURN_PACKETS } else { usize::MAX }
    }

    fn send(&mut self, peer: PeerId, packet: Packet) {
        self.transport.send(peer, packet);
    }

    fn flush(&mut self) {
        self.transport.set_standby(self.now, self.swarm().is_standby());
        self.transport.is_fast_and_local = self.swarm().live().is_fast_and_local();
        self.transport.flush(self.now);
    }

    fn poll_overhead(&mut self) -> Option<Input> {
        self.transport.poll_overhead().map(Input::Live)
    }

    fn obey(&mut self, output: Output) -> Option<Input> {
        let answer = self.items.planner.on_output(self.engine.swarm(), &output);
        match output {
            Output::Live(output) => self.obey_live(output),
            Output::Addresses(output) => self.obey_directory(output),
            Output::Disk(job) => {
                if let DiskJob::Save(save) = &job {
                    self.feeder.on_save(save);
                }
                let dropped = match job {
                    DiskJob::Load(..) => &mut self.workers.dropped.load,
                    _ => &mut self.workers.dropped.custody,
                };
                *dropped += u64::from(!self.disk.submit(self.now.time, job));
            }
            Output::Witnessed(spans) => {
                self.store().witness(spans);
                self.disk.write();
            }
            Output::Missed(slot) => {
                self.store().note_missed(slot);
                self.disk.write();
            }
            Output::Grants(file) => {
                self.store().note_grants(*file);
                self.disk.write();
            }
            Output::Enrolled(it) => self.guards.shared.iter().for_each(|to| to.on_enrolled(it)),
            Output::Beacon(peer, beacon) => self.transport.send_beacon(self.now, peer, *beacon),
            Output::Spare(to, message) => self.transport.send_spare(self.now, to, &message),
            Output::Supplied(root, outcome) => self.on_supplied(root, outcome),
            Output::Recorded(root, is_kept) => {
                for supplier in self.clients.unrecorded.remove(&root).into_iter().flatten() {
                    supplier.send(is_kept.then_some(root).ok_or(Reason::Unrecorded.into())).ok();
                }
            }
            Output::Expire(before) => {
                if self.addresses.expire(before) {
                    self.addresses.brief(&mut self.transport);
                }
            }
            Output::Tips(output) => self.obey_tips(output),
            Output::Prune(before) => self.addresses.prune(before),
            Output::Reply { id, reply } => self.on_reply(id, reply),
            // Clients get these as replies.
            Output::Answer(..) => {}
            Output::Event(Event::Banned(peer, offence)) => {
                let key = self.addresses.key_of(peer).map(|key| key.to_string());
                tracing::warn!(key, ?offence, "a validator is banned for a time");
            }
            Output::Event(event) => {
                if let Event::Announced(header, _) = &event {
                    self.expect(header);
                    self.feeder.on_header(self.engine.swarm(), **header);
                }
                if let (Event::Dispersed(it), Some(shared)) = (&event, &self.guards.shared) {
                    shared.on_certified(self.swarm().calendar().oldest(it.header.slot));
                }
                if let Event::Available(block, timing) = &event {
                    self.log_if_late(*block, timing.verdict);
                }
                self.clients.tell(self.engine.swarm(), event);
            }
        }
        answer
    }
}

impl Driver {
    fn obey_live(&mut self, output: live::Output) {
        use live::Output::{Close, Cut, Dial, Items, Mend, Pack, Rebuild, Recipe, Remember, Slice};
        match output {
            Dial(peer) => self.dial(peer),
            Close(peer) => {
                self.transport.close(self.now, peer);
            }
            live::Output::Assign(peer, node) => match swell_protocol::FollowerId::of(peer) {
                Some(_) => self.transport.places.assign_guest(peer, node.map(|(key, _)| key)),
                None => {
                    self.addresses.assign_source(peer, node, self.engine.swarm().live().members())
                }
            },
            Rebuild(block, commitment, pieces) => {
                let live = self.engine.swarm().live();
                self.workers.rebuild(block, commitment, pieces, |id| live.is_rebuilding(id));
            }
            Pack(..) | Items(..) | Recipe(..) | Mend(..) | Cut(..) | Slice(..) => self.start_work(),
            live::Output::Bls(job) => self.workers.run_bls(*job),
            live::Output::Certificate(..) => {}
            Remember(rates) => {
                self.store().remember(rates);
                self.disk.write();
            }
        }
    }

    fn on_supplied(&mut self, root: Root, outcome: Result<(), SupplyError>) {
        let outcome = outcome.map_err(|error| match error {
            SupplyError::NoRoom => Error::TooManySupplied,
            SupplyError::NotSaved => Error::NotSaved(self.disk_fault()),
            SupplyError::Draining => Error::Draining,
            SupplyError::LacksSet => Reason::LacksSet.into(),
            SupplyError::LeftSet => Error::LeftSet,
            SupplyError::Standby => PublishError::Standby.into(),
        });
        let Some((supplier, _permit)) = self.clients.supplier.take() else { return };
        match outcome {
            Ok(()) => self.clients.unrecorded.entry(root).or_default().push(supplier),
            Err(error) => _ = supplier.send(Err(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use swell_protocol::{Roster, SecretKey, Validator};

    use super::*;
    use crate::validators::ValidatorSet;

    #[test]
    fn an_errand_that_follows_a_pause_does_not_run_at_the_time_from_before_it() {
        let key = SecretKey::from_bytes([1; 32]);
        let (address, up_mbps, down_mbps, region) = Default::default();
        let validator =
            Validator { key: key.public(), stake: 1, address, up_mbps, down_mbps, region };
        let set = ValidatorSet::new(0, Roster::new(vec![validator]).unwrap(), [0; 32]);
        let (listen, directory) = ("127.0.0.1:0".parse().unwrap(), tempfile::tempdir().unwrap());
        let node = crate::Builder::new("test", key, set, listen, directory.path()).start().unwrap();
        let (mailer, (reply, answer)) = (node.0.mailer.clone(), std::sync::mpsc::channel());
        // The first errand queues the second, so both are of one turn.
        node.0.mailer.send_blocking(move |driver| {
            let before = driver.now.time;
            driver.clock.skip_ms(3_600_000);
            mailer.send_blocking(move |driver| reply.send(driver.now.time - before).unwrap());
        });
        assert!(answer.recv().unwrap() >= Duration::from_secs(3600));
    }
}
