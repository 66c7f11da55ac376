//! A receiver's side: it checks and retransmits shreds, recovers the lost ones, and joins the block.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::UdpSocket;
use std::sync::{Arc, RwLock};

use peer_host::Deliveries;
use solana_ledger::shred::filter::ShredRecoveryContext;
use solana_ledger::shred::{
    DATA_SHREDS_PER_FEC_BLOCK, ReedSolomonCache, Shred, ShredId, Shredder, layout,
};
use solana_ledger::sigverify_shreds::{LruCache, SlotPubkeys, verify_shred_cpu};
use solana_perf::packet::Packet;
use solana_runtime::bank::Bank;
use solana_runtime::genesis_utils::create_genesis_config_with_leader;
use solana_signer::Signer;
use solana_streamer::evicting_sender::EvictingSender;
use solana_streamer::sendmmsg::multi_target_send;

use crate::Result;
use crate::cluster::{self, ADDRESS_SPACE, FANOUT, SHRED_VERSION, Setup, Tree};

/// The shreds of an erasure set share one signature, so this many sets are remembered as checked.
const CHECKED_SIGNATURES: usize = 1 << 18;

#[derive(Default)]
struct Slot {
    seen: HashSet<ShredId>,
    /// By their first index, the erasure sets that do not have enough shreds yet.
    open_sets: HashMap<u32, Vec<Shred>>,
    recovered_sets: HashSet<u32>,
    /// The data shreds of the recovered sets, by index.
    data: BTreeMap<u32, Shred>,
}

impl Slot {
    /// Adds a shred. Returns its erasure set if that has just become recoverable.
    fn add(&mut self, shred: Shred) -> Option<Vec<Shred>> {
        let first = shred.fec_set_index();
        if self.recovered_sets.contains(&first) {
            return None;
        }
        let set = self.open_sets.entry(first).or_default();
        set.push(shred);
        if set.len() < DATA_SHREDS_PER_FEC_BLOCK {
            return None;
        }
        self.recovered_sets.insert(first);
        self.open_sets.remove(&first)
    }

    fn is_complete(&self) -> bool {
        let last = self.data.last_key_value();
        last.is_some_and(|(&index, shred)| {
            shred.last_in_slot() && index as usize + 1 == self.data.len()
        })
    }
}

pub struct Receiver {
    socket: UdpSocket,
    tree: Tree,
    leaders: Arc<RwLock<SlotPubkeys>>,
    recovery: ShredRecoveryContext,
    slots: HashMap<u64, Slot>,
    deliveries: Deliveries,
}

/// Recovery reads its limits from a bank.
fn genesis_bank() -> Bank {
    let genesis = create_genesis_config_with_leader(1 << 50, &cluster::key(0).pubkey(), 1 << 40);
    Bank::new_from_genesis(
        &genesis.genesis_config,
        Arc::default(),
        vec![],
        None,
        Default::default(),
        None,
        None,
        Arc::default(),
        None,
        None,
    )
}

impl Receiver {
    pub fn new(
        setup: &Setup,
        socket: UdpSocket,
        leaders: Arc<RwLock<SlotPubkeys>>,
        deliveries: Deliveries,
    ) -> Result<Self> {
        // `recover` returns its shreds, so nothing reads this channel.
        let (unused, _) = EvictingSender::new_bounded(1);
        let bank = Arc::new(genesis_bank());
        let recovery =
            ShredRecoveryContext::new(ReedSolomonCache::default(), unused, bank, SHRED_VERSION);
        let tree = setup.tree(setup.index)?;
        Ok(Self { socket, tree, leaders, recovery, slots: HashMap::new(), deliveries })
    }

    pub fn run(mut self) -> Result<()> {
        let checked = RwLock::new(LruCache::new(CHECKED_SIGNATURES));
        let mut packet = Packet::default();
        loop {
            packet.meta_mut().size = self.socket.recv(packet.buffer_mut())?;
            let bytes = packet.data(..).ok_or("the packet is discarded")?;
            let is_signed = verify_shred_cpu(
                (&packet).into(),
                &self.leaders.read().expect("a panic aborts"),
                &checked,
            );
            if is_signed && self.retransmit_if_new(bytes)? {
                self.insert(Shred::new_from_serialized_shred(bytes.to_vec())?)?;
            }
        }
    }

    /// Sends a shred to this host's children in its tree. Returns false for a duplicate.
    fn retransmit_if_new(&mut self, bytes: &[u8]) -> Result<bool> {
        let id = layout::get_shred_id(bytes).ok_or("a checked shred has an id")?;
        if !self.slots.entry(id.slot()).or_default().seen.insert(id) {
            return Ok(false);
        }
        let leader = self.leaders.read().expect("a panic aborts")[&id.slot()];
        let (_, children) = self.tree.get_retransmit_addrs(&leader, &id, FANOUT, &ADDRESS_SPACE)?;
        if !children.is_empty() {
            multi_target_send(&self.socket, bytes, &children).ok();
        }
        Ok(true)
    }

    fn insert(&mut self, shred: Shred) -> Result<()> {
        let block = cluster::block_of(shred.slot());
        let slot = self.slots.entry(shred.slot()).or_default();
        let Some(set) = slot.add(shred) else { return Ok(()) };
        let mut data: Vec<_> = set.iter().filter(|shred| shred.is_data()).cloned().collect();
        let mut recovered = Vec::new();
        if data.len() < DATA_SHREDS_PER_FEC_BLOCK {
            self.recovery.recover(set, &mut recovered, &mut data)?;
        }
        slot.data.extend(data.into_iter().map(|shred| (shred.index(), shred)));
        if slot.is_complete() {
            let data = std::mem::take(&mut slot.data);
            let join = move || Shredder::deshred(data.values().map(Shred::payload));
            self.deliveries.deliver(block, move || join().expect("the slot is complete"));
        }
        // The validator retransmits the shreds that it recovers, too.
        for bytes in recovered {
            self.retransmit_if_new(&bytes)?;
        }
        Ok(())
    }
}
