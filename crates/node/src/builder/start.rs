//! Putting a node together, and starting its threads.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use swell_protocol::custody::{self, DiskNews};
use swell_protocol::signing::GrantNews;
use swell_protocol::{Calendar, Config, Epoch, Input, Slot, Swarm, Tuning};
use swell_store::{Disk, OpenError, Options, Store};
use tokio::sync::watch;

use super::archive::LastRun;
use super::{Builder, cores};
use crate::clock::Timetable;
use crate::driver::sets::Sets;
use crate::driver::{
    AddressBook, Clients, CutCheck, DiskThreads, Driver, Items, Locator, Preparation, Workers,
    inbox,
};
use crate::handle::{BlockingJobs, Node, Shared, StoreRef};
use crate::items::Stock;
use crate::places;
use crate::prints::Settings;
use crate::random::random_bytes;
use crate::socket::{Socket, UdpSocket};
use crate::start_error::StartError;
use crate::transport::{Kind, Transport};
use crate::unattended::Attendant;
use crate::validators::ValidatorSet;

/// A publish waits for the API's thread and then for the network's, which takes this long on a starved host.
const CALL_DELAY: Duration = Duration::from_millis(250);

impl Builder {
    /// Opens the data directory and the socket, and starts the node's threads. It blocks briefly.
    pub fn start(self) -> Result<Node, StartError> {
        self.check()?;
        let (given_slot, terms, network) = (self.given_slot(), self.terms(), self.network());
        let Self { mut config, clock, .. } = self;
        let calendar = config.calendar();
        config.slots_follow_clock = self.genesis_unix_ms.is_some();
        config.call_delay = CALL_DELAY;
        let refused = |cause| StartError::Store { path: self.data_dir.clone(), cause };
        let directory = directory(self.disk, &self.data_dir).map_err(refused)?;
        // If the directory cannot be listed now, the store announces its mark later.
        let term = self.store.keep_slots.or(swell_store::kept_slots(&*directory).ok().flatten());
        config.keep_slots = term.unwrap_or(0);
        let options = store_options(&config, self.store);
        let store = Store::open(directory, &config.chain, &config.key, options).map_err(refused)?;
        if self.following.upstreams.is_empty() && config.keep_slots > 0 {
            return Err(crate::BadFollowing::Archive(config.keep_slots).into());
        }
        config.remembered = store.remembered();
        config.has_run = store.was_used();
        config.started_unix_ms = crate::unix_ms();
        if (1..calendar.retained()).contains(&config.keep_slots) {
            let slots = calendar.retained();
            tracing::warn!(slots, "keep_slots has no effect, since the network retains more");
        }
        config.upstreams = self.following.upstreams.iter().map(|it| it.key).collect();
        let files = self.guards.open_files((&config, &network), &store, options);
        files.brief(&mut config, &store);
        let socket = self.socket.map_or_else(|| bind(self.listen, self.dscp), Ok)?;
        let (local_addr, max_block_bytes) = (socket.local_addr(), config.max_block_bytes);
        config.socket = places::of_socket(local_addr);
        config.origin = places::origin(&self.data_dir);
        config.guard = places::origin(&self.data_dir.join("guard"));
        config.directory = places::of_directory(&self.data_dir);
        let settings = Settings::of(&config, self.genesis_unix_ms);
        let clients = Clients::new(calendar);

        let timetable = self
            .genesis_unix_ms
            .map(|genesis| Timetable::new(clock.clone(), genesis, config.slot_duration));
        let now = clock.now();
        store.tick(now.time);
        let mut restored = store.take_news();
        if config.upstreams.is_empty() && is_outdated(&restored, &config) {
            restored.push(Input::Custody(custody::Input::Outdated));
        }
        let (held, recalled_proposers) = (signed_slots(&restored), store.recalled_proposers());
        let known = timetable.as_ref().map(Timetable::slot).or(self.slot);
        let slot = known.unwrap_or_else(|| guess_slot(calendar, given_slot, store.told(), &held));
        config.earliest_slot = timetable.is_none().then_some(given_slot);
        let begun = self.sets.iter().filter(|set| set.first_slot <= slot);
        let key = config.key.public();
        config.has_had_peers =
            begun.flat_map(|set| set.roster.validators()).any(|it| it.key != key);
        if let Some(slot) = self.slot.filter(|_| timetable.is_none()) {
            store.note_told(slot);
        }

        let cut_check =
            CutCheck::new(self.may_be_cut && held.is_empty(), &self.sets, key, now.real);
        let (mailer, inbox) = inbox::channel()?;
        let mut sets = Sets::new(terms, &self.sets, self.source);
        let needed = held.iter().copied();
        let in_use = sets.open(&store, self.sets, slot, needed);
        if !config.upstreams.is_empty() {
            let last = store.told().filter(|_| timetable.is_none()).unwrap_or(slot);
            let set = in_use.iter().rfind(|set| set.first_slot <= last);
            let last = set.and_then(|set| set.last_slot).map_or(last, |end| last.min(end));
            let told = timetable.is_none().then_some(&held);
            let last_run = LastRun { calendar, slot: last, told };
            if term.is_none() && last_run.was_archive(&restored) {
                tracing::warn!(
                    "the data directory seems to be an archive, so this node deletes no block; \
                     restart it once with `keep_slots`, or with 0 if it is no archive"
                );
                config.keep_slots = u64::MAX;
            } else {
                store.mark_archive();
            }
        }
        self.following.check_addresses(&in_use);
        let kind = if config.upstreams.is_empty() { Kind::Validator } else { Kind::Follower };
        let (socket, sentries) = crate::sentry::hide(socket, &self.sentries, &config.key)?;
        let mut transport = Transport::new(&config.chain, &config.key, kind, socket);
        transport.set_sentries(sentries);
        transport.helpers.set_cores(cores());
        transport.places = self.following.places(config.is_public);
        config.serves_strangers = transport.places.are_open();
        let mut addresses = list_epochs(in_use, slot, calendar, mailer.clone());
        sets.mark_taken(&store, &addresses);
        config.withdrawn_sets = sets.withdrawn(&addresses);
        addresses.upstreams = self.following.upstreams;
        addresses.brief(&mut transport);
        let records = store.recalled_addresses();
        transport.records.replace(&records);
        addresses.set_proven(&records, &mut transport);
        restored.push(Input::Addresses(swell_protocol::addresses::Input::Restored(records)));
        let advertised = if self.advertised.is_empty() { self.sentries } else { self.advertised };
        let locator = Locator::new(config.chain, advertised, now.real, mailer.clone());
        let epochs = addresses.epochs();

        let disk = DiskThreads::new(Arc::new(store), mailer.clone())?;
        let workers = Workers::new(mailer.clone(), self.coding_threads.max(1))?;
        let stock = Stock::new(self.items, max_block_bytes, random_bytes());
        let preparation = Preparation::new(&config);
        let items = Items::new(&config, stock, workers.coding_pool(), mailer.clone())?;

        let guards = self.guards.open((&config, &network), files, disk.store(), mailer.clone());
        let guards = Arc::new(guards?);
        config.guard_mode = guards.mode();
        config.second_guard = guards.files.second_name(disk.store(), follows_stop(&restored));
        if config.upstreams.is_empty() {
            check_place(&config, epochs);
        }
        let swarm = Swarm::new(config, Tuning::default(), epochs[0].clone(), slot, now.time);
        disk.store().set_promise(swarm.promise());
        let mut engine = (self.wrapper)(swarm);
        let later = epochs[1..].iter().cloned().map(Input::Epoch);
        for input in later.chain(restored).chain(disk.store().take_news()) {
            engine.handle(now.time, input);
        }
        let driver = Driver {
            feeder: crate::feed::Feeder::start(disk.store().clone(), engine.swarm())?,
            engine,
            transport,
            addresses,
            locator,
            sets,
            disk,
            guards: guards.clone(),
            workers,
            items,
            clients,
            tick: clock.real(self.tick),
            clock,
            first_slot: timetable.is_some().then_some(slot),
            timetable,
            chain_slot: given_slot,
            recalled_proposers,
            failed_drain_marks: 0,
            stop_by: None,
            now,
            next_chores: now.real,
            preparation,
            cut_check,
            refusal: None,
        };
        if !driver.sets.lacks_only_gaps(driver.store()) {
            driver.fault_of_sets().inspect(|fault| tracing::warn!("{fault}"));
        }
        let (alive, running) = watch::channel(());
        let (refused, refusal) = std::sync::mpsc::channel();
        let node = Node(Arc::new(Shared {
            store: StoreRef(Arc::downgrade(driver.disk.store()), mailer.clone()),
            mailer,
            guards,
            coding: driver.workers.coding_pool(),
            stock: driver.items.stock.clone(),
            publishes: Arc::default(),
            is_stopping: false.into(),
            jobs: BlockingJobs::default(),
            attendant: Attendant::new(self.runtime)?,
            shed: driver.clients.shed.clone(),
            events: driver.clients.events.reader(),
            feed: driver.feeder.feed(),
            running,
            refusal: refusal.into(),
            local_addr,
            max_block_bytes,
            settings,
        }));
        std::thread::Builder::new().name("swell-network".into()).spawn(move || {
            if let Err(cause) = driver.run(inbox) {
                let error = StartError::Store { path: self.data_dir, cause };
                tracing::error!("{error}");
                refused.send(error).ok();
            }
            drop(alive);
        })?;
        Ok(node)
    }
}

/// The slots of the accepted headers among the store's first news.
fn signed_slots(news: &[Input]) -> BTreeSet<Slot> {
    let claims = news.iter().flat_map(|input| match input {
        Input::Custody(custody::Input::Disk(DiskNews::Restored(entry))) => &entry.claims[..],
        _ => &[],
    });
    claims.filter_map(|(claim, _)| claim.header()).map(|header| header.slot).collect()
}

/// True if the directory is a copy, or a twin may have had the key since its last process.
fn is_outdated(news: &[Input], config: &Config) -> bool {
    news.iter().any(|input| {
        matches!(input, Input::Grants(GrantNews::Read(Some(file))) if file.is_outdated(config))
    })
}

/// True if the disk's last process has written that it stops.
fn follows_stop(news: &[Input]) -> bool {
    news.iter().any(|input| match input {
        Input::Grants(GrantNews::Read(Some(file))) => {
            file.processes.0.first().is_some_and(|it| it.directory.is_none())
        }
        _ => false,
    })
}

/// The slot in which to start until the chain tells one: that of the newest block on the disk.
fn guess_slot(
    calendar: Calendar,
    earliest: Slot,
    told: Option<Slot>,
    held: &BTreeSet<Slot>,
) -> Slot {
    // Blocks beyond the last slot that was told are of false slots, or later than that record.
    let last = told.map_or(Slot::MAX, |told| *calendar.live(told).end());
    let newest = held.range(..=last).next_back().copied().unwrap_or(0);
    // The newest block may have come before its slot, by the leeway at most.
    let likely = earliest.max(*calendar.live(newest).start());
    likely.max(newest.min(calendar.last_to_keep(likely)))
}

fn bind(address: SocketAddr, dscp: u8) -> Result<Box<dyn Socket>, StartError> {
    let refused = |cause| StartError::Bind { address, setting: "listen", cause };
    let socket = UdpSocket::bind(address).map_err(refused)?;
    let unmarked = |cause| StartError::Bind { address, setting: "dscp", cause };
    Ok(Box::new(if dscp == 0 { socket } else { socket.with_dscp(dscp).map_err(unmarked)? }))
}

fn list_epochs(
    mut sets: Vec<ValidatorSet>,
    slot: Slot,
    calendar: Calendar,
    mailer: inbox::Mailer,
) -> AddressBook {
    let mut addresses = AddressBook::new(sets.remove(0), mailer);
    sets.into_iter().for_each(|set| _ = addresses.insert(Arc::new(set)));
    addresses.expire(calendar.before(slot, calendar.retained()));
    addresses
}

/// Warns if the node has no place among the validators.
fn check_place(config: &Config, epochs: &[Arc<Epoch>]) {
    let key = config.key.public();
    if epochs.iter().all(|epoch| epoch.find(&key).is_none()) {
        tracing::warn!(%key, "this key is not in the roster; the node will wait until it is");
    }
}

fn store_options(config: &Config, mut options: Options) -> Options {
    // The next slot that is asked for may be as late as a signed one was early.
    let calendar = config.calendar();
    options.doubted_slots = calendar.span(options.doubted_slots.max(2 * (config.leeway() - 1)));
    options.rounds = config.rounds_per_height.get();
    options.retained_slots = calendar.span(calendar.retained().max(config.keep_slots));
    options
}

fn directory(
    disk: Option<Arc<dyn Disk>>,
    path: &std::path::Path,
) -> Result<Arc<dyn Disk>, OpenError> {
    match disk {
        Some(disk) => Ok(disk),
        None => Ok(Arc::new(swell_store::Directory::new(path)?)),
    }
}

#[cfg(test)]
mod tests {
    use swell_protocol::fixture::*;
    use swell_protocol::wire::grants::{GrantFile, TwinMark};

    use super::*;

    #[test]
    fn a_disk_is_outdated_if_it_is_a_copy_or_a_twin_may_have_had_its_key() {
        let mut config = config(ME);
        let judge_with = |config: &Config, (origin, twin)| {
            let file = GrantFile { origin, guard: Some([0; 4]), twin, ..GrantFile::default() };
            is_outdated(&[Input::Grants(GrantNews::Read(Some(file.into())))], config)
        };
        let judge = |file| judge_with(&config, file);
        let (own, other) = (config.origin, places::origin(".".as_ref()));
        assert!(!judge((own, TwinMark::None)));
        let twinned = [TwinMark::Met, TwinMark::Ended].map(|twin| (own, twin));
        assert_eq!(twinned.map(judge), [true; 2], "a twin may have taken over");
        assert!(judge((other, TwinMark::None)));
        config.guard = other;
        assert!(judge_with(&config, (own, TwinMark::None)), "its files are copies");
    }
}
