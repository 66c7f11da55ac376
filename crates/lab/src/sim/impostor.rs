//! A liar that pretends that its victims have twins, so that they stand by and lose their turns.
//!
//! Beacons travel beside the protocol's packets, so this liar works on the transport.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swell_protocol::wire::signing::{Beacon, Moment, Presence, Rank, TwinFrame};
use swell_protocol::{PeerId, SecretKey};

use super::Stage;
use super::transport::Transport;
use crate::plan::{Behaviour, Plan};

/// How many beacons of each victim are kept for replay: the latest of each of its last processes.
const KEPT: usize = 3;

#[derive(Default)]
pub(super) struct Impostor {
    beacons: BTreeMap<PeerId, VecDeque<Beacon>>,
}

impl Impostor {
    /// `None` unless this validator ever tells that lie.
    pub fn of(plan: &Plan, me: usize) -> Option<Self> {
        let adversary = plan.validators[me].adversary.as_ref()?;
        let mut lies = adversary.tactics.iter().map(|it| it.behaviour).chain([adversary.behaviour]);
        lies.any(|lie| lie == Behaviour::FalseTwins).then(Self::default)
    }

    /// Asks each linked victim for a beacon.
    pub fn prompt(&self, now: Duration, plan: &Plan, me: usize, transport: &mut Transport) {
        let Some(adversary) = &plan.validators[me].adversary else { return };
        let t_s = now.as_secs_f64() - plan.slot_start(plan.first_slot).as_secs_f64();
        let mut tactics =
            adversary.tactics.iter().filter(|it| it.behaviour == Behaviour::FalseTwins);
        if adversary.behaviour == Behaviour::FalseTwins || tactics.any(|it| it.is_on(t_s)) {
            let victims = (0..plan.validator_count()).filter(|&v| adversary.attacks(v));
            for victim in victims.filter(|&v| plan.validators[v].adversary.is_none()) {
                transport.send_twin(PeerId(victim as u32), TwinFrame::Prompt);
            }
        }
    }

    /// Answers a victim's beacon with that beacon, with those of its earlier processes, and with a
    /// winner's that the liar has signed itself.
    pub fn answer(
        &mut self,
        victim: PeerId,
        beacon: Beacon,
        stage: &Stage,
        me: usize,
    ) -> Vec<TwinFrame> {
        // An echo is the victim's reply to a replay. Answering it would never end.
        if beacon.presence.echo.is_some() {
            return Vec::new();
        }
        let (sent, kept) = (beacon.presence.sent, self.beacons.entry(victim).or_default());
        kept.retain(|old| old.presence.sent.process != sent.process);
        kept.truncate(KEPT - 1);
        kept.push_front(beacon);
        let winner = Presence {
            revision: u64::MAX,
            service: swell_protocol::wire::signing::Service::Blocks,
            released: None,
            ticket: None,
            successor: None,
            is_last: false,
            sent: Moment { process: [0; 8], ..sent },
            rank: Rank::Active,
            echo: Some(sent),
        };
        let key = SecretKey::from_bytes(stage.plan.validators[me].key_seed);
        let forged = Beacon::sign(&stage.chain.id, &key, winner);
        kept.iter().copied().chain([forged]).map(|beacon| TwinFrame::Relayed { beacon }).collect()
    }
}
