//! The promises that every state of the model must keep.

use swell_types::wire::grants::Role;

use super::*;

impl State {
    pub(super) fn judge(&mut self) {
        for (host, slot) in HOSTS.into_iter().flat_map(|host| [0, 1].map(|it| (host, it))) {
            if self.would_sign(host, self.slot + slot) {
                let now = self.time(host);
                let Process { node, open_slots, .. } = &mut self.processes[host];
                node.begin_signing(now, self.slot + slot);
                open_slots.insert(self.slot + slot);
            }
        }
        self.breach = self.breach.or(self.find_breach());
        let roles = HOSTS.map(|it| self.processes[it].node.grants.as_ref().map(|it| it.role));
        let is_handed =
            roles.iter().any(|it| matches!(it, Some(Role::Spare { successor: Some(_), .. })));
        for (host, role) in HOSTS.into_iter().zip(roles) {
            self.processes[host].must_wait = matches!(role, Some(Role::Spare { .. })) && !is_handed;
        }
    }

    fn find_breach(&self) -> Option<Breach> {
        let [one, other] = HOSTS.map(|it| &self.processes[it]);
        // With a local guard the chain builds one block for a slot. A shared guard may offer a slot to both, until one takes it.
        let is_local = self.mode(HOSTS[0]) == GuardMode::Local;
        let are_guarded = HOSTS.iter().all(|&it| self.mode(it).id().is_some());
        let conflicts =
            |it: &Header| other.headers.iter().any(|other| other.slot == it.slot && other != it);
        if is_local {
            let forgets = |&host: &usize| {
                let signer = &self.processes[host].node.signer;
                signer.signed(self.slot).is_some() && self.would_sign(host, self.slot)
            };
            return HOSTS.into_iter().find(forgets).map(Breach::SignsTwice);
        } else if one.headers.iter().any(conflicts) {
            return Some(Breach::TwoRoots);
        } else if !are_guarded && !one.open_slots.is_disjoint(&other.open_slots) {
            return Some(Breach::SharedSlot);
        } else if HOSTS
            .iter()
            .any(|&it| self.processes[it].must_wait && self.would_sign(it, self.slot))
        {
            return Some(Breach::SpareSigns);
        }
        let well_since = |index: usize| match self.is(index, Health::Well) {
            true => self.processes[index].well_since,
            false => Time::NEVER,
        };
        let signs_twice = |&host: &usize| {
            // With told slots, no rule here can help if the only honest witness was away when the host asked.
            let was_up = self.is(1, Health::Well) && well_since(1) <= well_since(host);
            let is_parted = self.side.is_some() && host == HOSTS[1];
            ((was_up && !is_parted) || self.processes[host].node.config.slots_follow_clock)
                && self.processes[1].headers.iter().any(|header| self.would_sign(host, header.slot))
        };
        HOSTS.into_iter().find(signs_twice).map(Breach::SignsTwice)
    }
}
