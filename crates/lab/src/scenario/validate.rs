//! Checks a scenario's values, so that resolving it cannot panic and mistakes name their field.

use std::ops::RangeInclusive;

use swell_protocol::wire::Packet;
use swell_protocol::{Config, ProposersPerSlot, RETAINED_SLOTS};

use super::{
    Amount, Behaviour, Conduct, Content, Declared, DiskState, Effect, Error, Event, Group, Items,
    Loss, QueueKind, Region, Scenario, Slots, Stake, Tactic, Victims, read_items,
};

type Range = RangeInclusive<f64>;

const SHARE: Range = 0.0..=1.0;
const MBPS: Range = 0.01..=1e6;
const CEILING_MBPS: Range = 1.0..=1e6;
const MILLISECONDS: Range = 0.0..=60_000.0;
const QUEUE_MS: Range = 1.0..=60_000.0;
/// A week: longer than any run, and far from overflowing a `Duration`.
const SECONDS: Range = 0.0..=604_800.0;
const SIGNED_SECONDS: Range = -604_800.0..=604_800.0;
/// The codec encodes no longer block.
const SIZE_MB: Range = 0.0..=swell_codec::MAX_BLOCK_BYTES as f64 / 1e6;
/// Supplied blocks of 16 random bytes or more all have different roots.
const MIN_SUPPLY_MB: f64 = 16e-6;
const EXPONENT: Range = 0.0..=10.0;
const FACTOR: Range = 0.001..=1_000.0;
const PRICE: Range = 0.0..=10_000.0;
const SLOTS: Range = 0.0..=100_000.0;

fn within(field: &str, value: impl Into<Option<f64>>, range: Range) -> Result<(), Error> {
    match value.into() {
        Some(value) if !range.contains(&value) => Err(Error::value(
            field,
            format!("is {value}; it must be between {} and {}", range.start(), range.end()),
        )),
        _ => Ok(()),
    }
}

fn both_within(field: &str, value: impl Into<Option<Amount>>, range: Range) -> Result<(), Error> {
    let Some([least, most]) = value.into().map(Amount::bounds) else { return Ok(()) };
    within(field, least, range.clone())?;
    within(field, most, least..=*range.end())
}

fn require(field: &str, holds: bool, problem: &str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::value(field, problem)) }
}

fn one_of<'a>(
    field: &str,
    name: &Option<String>,
    known: impl Iterator<Item = &'a String>,
) -> Result<(), Error> {
    let Some(name) = name else { return Ok(()) };
    let mut known: Vec<_> = known.filter(|name| !name.is_empty()).collect();
    known.sort();
    known.dedup();
    require(field, known.contains(&name), &format!("is {name:?}; it must be one of {known:?}"))
}

impl Scenario {
    /// Finds the first value that makes no sense.
    pub fn validate(&self) -> Result<(), Error> {
        let regions = self.network.regions.table();
        self.validate_network(&regions)?;
        Self::validate_validators(&self.validators, &regions)?;
        self.validate_followers(&regions)?;
        self.validate_blocks()?;
        within("warm_up_s", self.warm_up_s, SECONDS)?;
        within("tail_s", self.tail_s, SECONDS)?;
        within("node.slot_s", self.node.slot_s, 0.05..=3_600.0)?;
        let (rounds, retentions) = (self.node.rounds_per_height, Config::RETENTIONS);
        within("node.rounds_per_height", rounds.map(|rounds| rounds.get() as f64), 1.0..=1_000.0)?;
        let has_rounds = rounds.is_none() || self.node.slots == Slots::Rounds;
        require("node.rounds_per_height", has_rounds, "needs `node.slots = \"rounds\"`")?;
        let retained = self.node.retained_slots.map(|slots| slots as f64);
        within(
            "node.retained_slots",
            retained,
            *retentions.start() as f64..=*retentions.end() as f64,
        )?;
        if let Err(error) = self.node.protocol_tuning() {
            return Err(Error::value(format!("node.tuning.{}", error.name), error.problem));
        }
        within("node.turn_notice_s", self.node.turn_notice_s, SECONDS)?;
        within("node.get_timeout_s", self.node.get_timeout_s, 0.1..=60.0)?;
        within("node.queries_per_s", self.node.queries_per_s, 0.01..=10_000.0)?;
        if let Some(cpu) = self.node.cpu {
            within("node.cpu.cores", cpu.cores, 0.01..=1_000.0)?;
            within("node.cpu.wake_us", cpu.wake_us, PRICE)?;
            within("node.cpu.send_us", cpu.send_us, PRICE)?;
            within("node.cpu.datagram_us", cpu.datagram_us, PRICE)?;
            within("node.cpu.block_ms_per_mb", cpu.block_ms_per_mb, PRICE)?;
            within("node.cpu.message_us", cpu.message_us, PRICE)?;
            within("node.cpu.handshake_us", cpu.handshake_us, PRICE)?;
            within("node.cpu.link_us_per_s", cpu.link_us_per_s, PRICE)?;
        } else {
            let has_cores = self.events.iter().any(|it| matches!(it.effect, Effect::Cores(_)));
            require("node.cpu", !has_cores, "is needed for the event `cores`")?;
        }
        within("expect.deadline_s", self.expect.deadline_s, SECONDS)?;
        within("expect.later.deadline_s", self.expect.later.map(|l| l.deadline_s), SECONDS)?;
        for own in &self.expect.slots {
            within("expect.slots.deadline_s", own.deadline_s, SECONDS)?;
        }
        within("expect.target_p99_s", self.expect.target_p99_s, SECONDS)?;
        within("expect.max_late_s", self.expect.max_late_s, SECONDS)?;
        within("expect.live_before_s", self.expect.live_before_s, 0.0..=6.0)?;
        within("expect.max_offline", self.expect.max_offline, SHARE)?;
        within("expect.catch_up_floors", self.expect.catch_up_floors, 0.0..=1000.0)?;
        within("expect.mean_links", self.expect.mean_links, 0.0..=65_535.0)?;
        within("expect.emptied_links", self.expect.emptied_links, FACTOR)?;
        within("expect.replace_s", self.expect.replace_s, SECONDS)?;
        for (name, group) in &self.groups {
            let field = format!("groups.{name}");
            self.validate_group(&field, group, &regions)?;
            let earlier = [&group.group, &group.except].into_iter().flatten().all(|to| to < name);
            require(&field, earlier, "may refer only to groups before it in the alphabet")?;
        }
        self.validate_epochs(&regions)?;
        for (index, event) in self.events.iter().enumerate() {
            let field = format!("events[{index}]");
            self.validate_group(&format!("{field}.who"), &event.who, &regions)?;
            validate_event(&field, event)?;
            let lags = matches!(event.effect, Effect::Lag | Effect::CatchUp);
            let problem = "needs `node.slots = \"chain\"`; to make a clock lag, skew it";
            require(&format!("{field}.do"), !lags || self.node.slots != Slots::Clock, problem)?;
        }
        for (index, adversary) in self.adversaries.iter().enumerate() {
            let field = |name| format!("adversaries[{index}].{name}");
            self.validate_group(&field("who"), &adversary.who, &regions)?;
            if let Some(against) = &adversary.against {
                self.validate_group(&field("against"), against, &regions)?;
            }
            let acts = !adversary.behaviours.is_empty() || !adversary.tactics.is_empty();
            require(&field("do"), acts, "needs a behaviour, unless there are `tactics`")?;
            for &behaviour in &adversary.behaviours {
                validate_behaviour(&field("do"), behaviour)?;
            }
            for (index, tactic) in adversary.tactics.iter().enumerate() {
                self.validate_tactic(&format!("{}[{index}]", field("tactics")), tactic)?;
            }
        }
        Ok(())
    }

    fn validate_tactic(&self, path: &str, tactic: &Tactic) -> Result<(), Error> {
        let field = |name| format!("{path}.{name}");
        validate_behaviour(&field("do"), tactic.behaviour)?;
        let problem = "attacks the transport; list it in the adversary's own `do`";
        require(&field("do"), !tactic.behaviour.attacks_transport(), problem)?;
        match &tactic.on {
            Victims::Slowest(share) => within(&field("on.slowest"), *share, SHARE)?,
            Victims::Fastest(share) => within(&field("on.fastest"), *share, SHARE)?,
            Victims::Group(name) => {
                one_of(&field("on.group"), &Some(name.clone()), self.groups.keys())?;
            }
            Victims::Everybody | Victims::Proposer | Victims::Mates | Victims::Lane(_) => {}
        }
        one_of(&field("except"), &tactic.except, self.groups.keys())?;
        within(&field("from_s"), tactic.from_s, SIGNED_SECONDS)?;
        let from_s = tactic.from_s.unwrap_or(*SIGNED_SECONDS.start());
        within(&field("until_s"), tactic.until_s, from_s..=*SECONDS.end())?;
        if let Some(pulse) = tactic.pulse {
            within(&field("pulse.every_s"), pulse.every_s, 0.01..=*SECONDS.end())?;
            within(&field("pulse.for_s"), pulse.for_s, 0.0..=pulse.every_s)?;
        }
        Ok(())
    }

    fn validate_network(&self, regions: &[Region]) -> Result<(), Error> {
        let network = &self.network;
        within("network.jitter_ms", network.jitter_ms, MILLISECONDS)?;
        within("network.queue_ms", network.queue_ms, QUEUE_MS)?;
        validate_queues("network.queues", &network.queues)?;
        validate_loss("network.loss", network.loss)?;
        for (index, sites) in network.sites.iter().enumerate() {
            let field = |name| format!("network.sites[{index}].{name}");
            within(&field("share"), sites.share, SHARE)?;
            within(&field("size"), sites.size as f64, 1.0..=65_535.0)?;
            within(&field("uplink"), sites.uplink, 0.001..=1.0)?;
            within(&field("downlink"), sites.downlink, 0.001..=1.0)?;
            let is_limited = sites.uplink.or(sites.downlink).is_some();
            require(&field("uplink"), is_limited, "is missing; give it, or `downlink`")?;
        }
        for (index, path) in network.thin_paths.iter().enumerate() {
            let field = |name| format!("network.thin_paths[{index}].{name}");
            within(&field("mbps"), path.mbps, MBPS)?;
            for name in &path.between {
                one_of(&field("between"), &Some(name.clone()), regions.iter().map(|r| &r.name))?;
            }
            let [a, b] = &path.between;
            let mut earlier = network.thin_paths[..index].iter().map(|other| &other.between);
            let is_new = a != b && !earlier.any(|other| other.contains(a) && other.contains(b));
            require(&field("between"), is_new, "needs two regions that no other path joins")?;
        }
        for (index, region) in regions.iter().enumerate() {
            let field = |name| format!("network.regions[{index}].{name}");
            within(&field("share"), region.share, 0.0..=1e6)?;
            let square = region.rtt_ms.len() == regions.len();
            require(&field("rtt_ms"), square, "needs one round trip for each region")?;
            region.rtt_ms.iter().try_for_each(|&ms| within(&field("rtt_ms"), ms, MILLISECONDS))?;
        }
        let inhabited = regions.iter().any(|region| region.share > 0.0);
        require("network.regions", inhabited, "needs a region with a share above 0")
    }

    fn validate_followers(&self, regions: &[Region]) -> Result<(), Error> {
        within("node.serve_mbps", self.node.serve_mbps, CEILING_MBPS)?;
        within("expect.follower_deadline_s", self.expect.follower_deadline_s, SECONDS)?;
        let mut nodes = self.validators.total();
        for (index, set) in self.followers.iter().enumerate() {
            let path = format!("followers[{index}]");
            Self::validate_validators(&set.as_validators(), regions).map_err(
                |error| match error {
                    Error::Value { field, problem } => {
                        Error::value(field.replace("validators", &path), problem)
                    }
                    other => other,
                },
            )?;
            nodes += set.count;
            require(&path, nodes <= 65_535, "makes over 65,535 nodes in all; give fewer")?;
            let field = format!("{path}.upstreams");
            let count: f64 = set.upstreams.iter().map(|it| it.count.unwrap_or(1) as f64).sum();
            within(&field, count, 1.0..=swell_protocol::live::Live::MAX_UPSTREAMS as f64)?;
            for group in &set.upstreams {
                self.validate_group(&field, group, regions)?;
                let is_dealt = group.share.is_none() && group.pick == super::Pick::Random;
                require(&field, is_dealt, "cannot have `share` or `pick`; name a group that has")?;
            }
        }
        let named = self.groups.values().chain(self.epochs.iter().flat_map(|it| &it.leave));
        let has_followers = named.into_iter().any(|group| group.followers);
        require("groups", !has_followers, "cannot take followers; choose those by their class")
    }

    fn validate_validators(
        validators: &super::Validators,
        regions: &[Region],
    ) -> Result<(), Error> {
        let region_names = || regions.iter().map(|region| &region.name);
        let one_form = match validators.list.is_empty() {
            true => validators.count > 0 && !validators.classes.is_empty(),
            false => validators.count == 0 && validators.classes.is_empty(),
        };
        require("validators", one_form, "needs either `count` and `classes`, or a `list`")?;
        within("validators.count", validators.total() as f64, 1.0..=65_535.0)?;
        if let Stake::Zipf(exponent) = validators.stake {
            within("validators.stake.zipf", exponent, EXPONENT)?;
        }
        for (index, class) in validators.classes.iter().enumerate() {
            let field = |name| format!("validators.classes[{index}].{name}");
            for (name, rate) in [("up_mbps", class.up_mbps), ("down_mbps", class.down_mbps)] {
                let Some(either) = rate.or(class.mbps) else {
                    return Err(Error::value(field(name), "is missing; give it, or `mbps`"));
                };
                let field = field(if rate.is_some() { name } else { "mbps" });
                both_within(&field, either, MBPS)?;
            }
            within(&field("share"), class.share, SHARE)?;
            if let Some(Declared::Times(factor)) = class.declared {
                both_within(&field("declared"), factor, FACTOR)?;
            }
            within(&field("max_up_mbps"), class.max_up_mbps, CEILING_MBPS)?;
            within(&field("max_down_mbps"), class.max_down_mbps, CEILING_MBPS)?;
            within(&field("stake"), class.stake, 0.0..=*FACTOR.end())?;
            within(&field("fills_lanes"), class.fills_lanes, 0.01..=1.0)?;
            let is_seated =
                class.fills_lanes.is_none() || (class.region.is_none() && !class.behind_nat);
            require(&field("fills_lanes"), is_seated, "cannot go with `region` or `behind_nat`")?;
            both_within(&field("access_ms"), class.access_ms, MILLISECONDS)?;
            both_within(&field("asymmetry"), class.asymmetry, FACTOR)?;
            within(&field("clock_drift_ppm"), f64::from(class.clock_drift_ppm), 0.0..=10_000.0)?;
            validate_queues(&field("queues"), class.queues.as_deref().unwrap_or_default())?;
            validate_loss(&field("loss"), class.loss.unwrap_or_default())?;
            one_of(&field("region"), &class.region, region_names())?;
        }
        let shares: f64 = validators.classes.iter().filter_map(|class| class.share).sum();
        let open = validators.classes.iter().any(|class| class.share.is_none());
        let whole = shares < 1.001 && (open || shares > 0.999 || validators.classes.is_empty());
        let problem = format!("has shares that add up to {shares:.3}; make them add up to 1");
        require("validators.classes", whole, &problem)?;
        for (index, validator) in validators.list.iter().enumerate() {
            let field = |name| format!("validators.list[{index}].{name}");
            within(&field("up_mbps"), validator.up_mbps, MBPS)?;
            within(&field("down_mbps"), validator.down_mbps, MBPS)?;
            within(&field("declared_up_mbps"), validator.declared_up_mbps, MBPS)?;
            within(&field("declared_down_mbps"), validator.declared_down_mbps, MBPS)?;
            within(&field("stake"), validator.stake.map(|stake| stake as f64), 0.0..=1e14)?;
            within(&field("access_ms"), validator.access_ms, MILLISECONDS)?;
            one_of(&field("region"), &validator.region, region_names())?;
        }
        Ok(())
    }

    fn validate_blocks(&self) -> Result<(), Error> {
        let blocks = &self.blocks;
        within("blocks.count", blocks.count.map(|count| count as f64), SLOTS)?;
        self.validate_proposers()?;
        within("blocks.size_mb", blocks.size_mb, SIZE_MB)?;
        within("blocks.slowest_proposers", blocks.slowest_proposers, SHARE)?;
        within("blocks.proposer_skew", blocks.proposer_skew, EXPONENT)?;
        within("blocks.skip", blocks.skip, 0.0..=0.9)?;
        within("blocks.late", blocks.late, SHARE)?;
        within("blocks.late_by_s", blocks.late_by_s, 0.0..=self.node.slot_s)?;
        if let Some(tail) = blocks.heavy_tail {
            within("blocks.heavy_tail.shape", tail.shape, 0.1..=10.0)?;
            within("blocks.heavy_tail.max_mb", tail.max_mb, blocks.size_mb..=*SIZE_MB.end())?;
        }
        blocks.items.iter().try_for_each(|items| Self::validate_items("blocks.items", items))?;
        within("blocks.stream.over_s", blocks.stream.map(|it| it.over_s), 0.0..=3_600.0)?;
        for (index, block) in blocks.list.iter().enumerate() {
            let field = |name| format!("blocks.list[{index}].{name}");
            within(&field("stream.over_s"), block.stream.map(|it| it.over_s), 0.0..=3_600.0)?;
            block
                .items
                .iter()
                .try_for_each(|items| Self::validate_items(&field("items"), items))?;
            let one_kind = block.content.is_none() || block.items.is_none();
            require(&field("items"), one_kind, "cannot be given with `content`; keep one")?;
            within(&field("slot"), block.slot as f64, SLOTS)?;
            let alike = blocks.list[..index].iter().filter(|b| b.superseded == block.superseded);
            let seat = alike.filter(|other| other.slot == block.slot).count();
            let problem = "is listed twice; a slot has one block, or `blocks.proposers_per_slot`";
            require(&field("slot"), seat < blocks.proposers_per_slot, problem)?;
            within(&field("proposer"), block.proposer.map(|p| p as f64), self.indexes())?;
            within(&field("size_mb"), block.size_mb, SIZE_MB)?;
            // A node publishes for the slot before its own and for the one after, and no further off.
            within(&field("offset_s"), block.offset_s, -self.node.slot_s..=1.9 * self.node.slot_s)?;
            let is_random = block.content.unwrap_or(blocks.content) == Content::Random;
            let is_usual = block.conduct.is_honest() && !block.superseded;
            let problem = "must be \"random\" for a crooked or superseded block";
            require(&field("content"), is_random || is_usual, problem)?;
            if block.superseded {
                let epoch = self.epochs.iter().rfind(|epoch| epoch.slot <= block.slot);
                let problem = "needs its slot to be in an epoch with `new_schedule = true`";
                require(&field("superseded"), epoch.is_some_and(|e| e.new_schedule), problem)?;
                let problem = "must be that of an honest proposer, for a superseded block";
                require(&field("conduct"), block.conduct.is_honest() && !block.skip, problem)?;
            }
            let has_attacker = !block.by_attacker || !self.adversaries.is_empty();
            require(&field("by_attacker"), has_attacker, "needs some `adversaries`")?;
            within(&field("back_after_s"), block.back_after_s, SECONDS)?;
            match block.conduct {
                Conduct::Equivocate(roots) => {
                    within(&field("conduct.equivocate"), f64::from(roots), 2.0..=1_000.0)?;
                }
                Conduct::Misleads(how) => {
                    let has_items = block.items.is_some()
                        || (block.content.is_none() && blocks.items.is_some());
                    let is_streamed = block.stream.or(blocks.stream).is_some();
                    let problem = "needs a block of `items`, or a `stream`";
                    require(&field("conduct.misleads"), has_items || is_streamed, problem)?;
                    let has_slices = is_streamed || how.slice.is_none();
                    require(&field("conduct.misleads.slice"), has_slices, "needs a `stream`")?;
                    within(&field("conduct.misleads.flood"), f64::from(how.flood), 0.0..=1_000.0)?;
                    within(&field("conduct.misleads.flood_mb"), how.flood_mb, SIZE_MB)?;
                }
                Conduct::DiesAfterS(seconds) => {
                    let back = block.back_after_s.unwrap_or(*SECONDS.end());
                    within(&field("conduct.dies-after-s"), seconds, 0.0..=back)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn validate_proposers(&self) -> Result<(), Error> {
        let (blocks, validators) = (&self.blocks, self.validators.total());
        let (field, count) = ("blocks.proposers_per_slot", blocks.proposers_per_slot);
        let most = validators.min(ProposersPerSlot::MAX_COUNT.into());
        if count != validators {
            within(field, count as f64, 1.0..=most as f64)?;
        }
        let is_superseded = blocks.list.iter().any(|block| block.superseded);
        require(field, count == 1 || !is_superseded, "must be 1 if a block is `superseded`")?;
        let Some(attackers) = blocks.by_attackers else { return Ok(()) };
        let field = |name| format!("blocks.by_attackers.{name}");
        within(&field("per_slot"), attackers.per_slot as f64, 1.0..=count as f64)?;
        require(&field("per_slot"), !self.adversaries.is_empty(), "needs some `adversaries`")?;
        within(&field("size_mb"), attackers.size_mb, SIZE_MB)?;
        let is_known = matches!(
            attackers.conduct,
            Conduct::Honest | Conduct::Equivocate(2..=1_000) | Conduct::Inconsistent(_)
        );
        require(
            &field("conduct"),
            is_known,
            "must be `inconsistent`, or `equivocate` with 2 to 1,000 roots",
        )
    }

    fn validate_items(path: &str, items: &Items) -> Result<(), Error> {
        let field = |name| format!("{path}.{name}");
        within(&field("one_in"), items.one_in as f64, 1.0..=*SLOTS.end())?;
        within(&field("median_bytes"), items.median_bytes, 1.0..=100_000.0)?;
        within(&field("sigma"), items.sigma, EXPONENT)?;
        within(&field("compress_to"), items.compress_to, 0.15..=1.0)?;
        within(&field("skip_bytes"), items.skip_bytes as f64, 0.0..=1e10)?;
        within(&field("every_ms"), items.every_ms, 10.0..=*MILLISECONDS.end())?;
        within(&field("over_s"), items.over_s, 2.0 * items.every_ms / 1e3..=3_600.0)?;
        within(&field("public"), items.public, SHARE)?;
        within(&field("miss"), items.miss, SHARE)?;
        within(&field("empty_caches"), items.empty_caches, SHARE)?;
        within(&field("cut_off_ms"), items.cut_off_ms, MILLISECONDS)?;
        within(&field("unused"), items.unused, 0.0..=10.0)?;
        let Some(file) = &items.file else { return Ok(()) };
        let problem = "cannot change the bytes of a `file`; keep one";
        require(&field("compress_to"), items.compress_to.is_none(), problem)?;
        let unreadable = |error| Error::value(field("file"), format!("cannot be read: {error}"));
        read_items(file).map(drop).map_err(unreadable)
    }

    fn validate_epochs(&self, regions: &[Region]) -> Result<(), Error> {
        let (mut earliest, mut founders) = (1.0, self.validators.total());
        for (index, epoch) in self.epochs.iter().enumerate() {
            let field = |name| format!("epochs[{index}].{name}");
            within(&field("slot"), epoch.slot as f64, earliest..=*SLOTS.end())?;
            within(&field("notice_s"), epoch.notice_s, SIGNED_SECONDS)?;
            within(&field("spread_s"), epoch.spread_s, SECONDS)?;
            require(&field("join"), epoch.join < founders, "leaves the first set empty; lower it")?;
            if let Some(leave) = &epoch.leave {
                self.validate_group(&field("leave"), leave, regions)?;
            }
            (earliest, founders) = (epoch.slot as f64 + 1.0, founders - epoch.join);
        }
        Ok(())
    }

    fn validate_group(&self, field: &str, group: &Group, regions: &[Region]) -> Result<(), Error> {
        let validators = &self.validators;
        let classes = validators.classes.iter().map(|class| &class.name);
        let classes = classes.chain(validators.list.iter().map(|validator| &validator.class));
        let classes =
            classes.chain(self.followers.iter().flat_map(|it| &it.classes).map(|it| &it.name));
        one_of(&format!("{field}.class"), &group.class, classes)?;
        one_of(&format!("{field}.region"), &group.region, regions.iter().map(|r| &r.name))?;
        one_of(&format!("{field}.group"), &group.group, self.groups.keys())?;
        one_of(&format!("{field}.except"), &group.except, self.groups.keys())?;
        within(&format!("{field}.share"), group.share, SHARE)?;
        let one_size = group.share.is_none() || group.count.is_none();
        require(field, one_size, "has both `share` and `count`; keep one")?;
        let mut listed = group.list.iter().flatten();
        listed.try_for_each(|&index| within(&format!("{field}.list"), index as f64, self.indexes()))
    }

    fn indexes(&self) -> Range {
        0.0..=(self.validators.total() as f64 - 1.0)
    }
}

fn validate_queues(field: &str, kinds: &[QueueKind]) -> Result<(), Error> {
    kinds.iter().try_for_each(|kind| match *kind {
        QueueKind::DropTailMs(ms) | QueueKind::PolicerMs(ms) => both_within(field, ms, QUEUE_MS),
        QueueKind::FqCodel => Ok(()),
    })
}

fn validate_loss(path: &str, loss: Loss) -> Result<(), Error> {
    within(&format!("{path}.rate"), loss.rate, 0.0..=0.5)?;
    within(&format!("{path}.burst"), loss.burst, 1.0..=10_000.0)?;
    within(&format!("{path}.burst_ms"), loss.burst_ms, 0.01..=60_000.0)?;
    let one_kind = loss.burst == 1.0 || loss.burst_ms.is_none();
    require(path, one_kind, "has both `burst` and `burst_ms`; keep one")
}

fn validate_behaviour(path: &str, behaviour: Behaviour) -> Result<(), Error> {
    let check = |name, value: f64, range| within(&format!("{path}.{name}"), value, range);
    match behaviour {
        Behaviour::DelayMs(ms) => check("delay-ms", ms, MILLISECONDS),
        Behaviour::Drip(share) => check("drip", share, SHARE),
        Behaviour::Repeat(share) => check("repeat", share, SHARE),
        Behaviour::RefuseAfterMs(ms) => check("refuse-after-ms", ms, MILLISECONDS),
        Behaviour::HangUp { every_ms } => check("hang-up.every_ms", every_ms, MILLISECONDS),
        Behaviour::ClaimLoss(share) => check("claim-loss", share, SHARE),
        Behaviour::AckEvery(nth) => check("ack-every", nth.into(), 1.0..=1_000.0),
        Behaviour::DelayRivalsS(seconds) => check("delay-rivals-s", seconds, SECONDS),
        Behaviour::Give { after_s } => check("give.after_s", after_s, SECONDS),
        Behaviour::Lie { times, plus, .. } => {
            check("lie.times", times, -1e6..=1e6).and(check("lie.plus", plus, -2e19..=2e19))
        }
        Behaviour::Testify { fellows, honest, every_ms } => {
            check("testify.fellows", fellows, SHARE)
                .and(check("testify.honest", honest, SHARE))
                .and(check("testify.every_ms", every_ms, MILLISECONDS))
        }
        Behaviour::Decoys { skip, late_ms, every_ms, bytes } => {
            check("decoys.skip", skip.into(), 0.0..=1_000.0)
                .and(check("decoys.bytes", bytes.into(), 0.0..=16_000.0))
                .and(check("decoys.late_ms", late_ms, MILLISECONDS))
                .and(check("decoys.every_ms", every_ms, MILLISECONDS))
        }
        Behaviour::Flood { count, every_ms, .. } => {
            check("flood.count", count as f64, 1.0..=Packet::MAX_MESSAGES as f64)?;
            check("flood.every_ms", every_ms, MILLISECONDS)
        }
        Behaviour::DripSeeds { slots, size_mb, every_ms } => {
            check("drip-seeds.slots", slots as f64, 1.0..=RETAINED_SLOTS as f64)
                .and(check("drip-seeds.size_mb", size_mb, SIZE_MB))
                .and(check("drip-seeds.every_ms", every_ms, MILLISECONDS))
        }
        _ => Ok(()),
    }
}

fn validate_event(path: &str, event: &Event) -> Result<(), Error> {
    use Effect::*;
    let field = |name| format!("{path}.{name}");
    within(&field("at_s"), event.at_s, SIGNED_SECONDS)?;
    within(&field("for_s"), event.for_s, SECONDS)?;
    within(&field("stagger_s"), event.stagger_s, SECONDS)?;
    within(&field("every_s"), event.every_s, 0.1..=*SECONDS.end())?;
    within(&field("jitter_s"), event.jitter_s, SECONDS)?;
    let one_period = event.every_s.is_none() || !event.every_block;
    require(path, one_period, "has both `every_s` and `every_block`; keep one")?;
    if let Some(nth) = event.every_proposer {
        within(&field("every_proposer"), nth as f64, 1.0..=*SLOTS.end())?;
        let is_alone =
            event.every_s.is_none() && !event.every_block && event.who == Group::default();
        require(path, is_alone, "has `every_proposer`; remove `who`, `every_s` and `every_block`")?;
    }
    let restarts = event.effect == Restart
        || (matches!(event.effect, Stop | Kill | PowerLoss) && event.for_s.is_some());
    require(
        &field("disk"),
        restarts || event.disk == DiskState::Kept,
        "needs a node to come back: use it with `restart`, or with an outage that has `for_s`",
    )?;
    if let Some(from_s) = event.disk_from_s {
        let is_old = event.disk == DiskState::RolledBack;
        require(&field("disk_from_s"), is_old, "needs `disk = \"rolled-back\"`")?;
        within(&field("disk_from_s"), from_s, *SIGNED_SECONDS.start()..=event.at_s)?;
    }
    let asks = matches!(
        event.effect,
        Fetch { .. } | FetchSlots { .. } | FetchAbsent(_) | FetchSupplies | AskOnce
    );
    let calls = asks
        || matches!(
            event.effect,
            GiveUp | Publish { .. } | Audit | Supply { .. } | ReplaceDisk { .. }
        );
    let ends = matches!(event.effect, Restart | Resume | Heal | MendDisk | CatchUp | CancelDrain);
    let lasts = !calls && !ends && !matches!(event.effect, FalsifyUplink(_) | FalsifyDownlink(_));
    require(&field("for_s"), lasts || event.for_s.is_none(), "has nothing to undo; remove it")?;
    match event.effect {
        LinkSpeed(factor) => within(&field("do.link-speed"), factor, FACTOR),
        ScaleUplink(factor) => within(&field("do.scale-uplink"), factor, FACTOR),
        ScaleDownlink(factor) => within(&field("do.scale-downlink"), factor, FACTOR),
        ShiftLink(factor) => within(&field("do.shift-link"), factor, FACTOR),
        RedrawLink(factor) => within(&field("do.redraw-link"), factor, 1.0..=*FACTOR.end()),
        LoseSent(share) => within(&field("do.lose-sent"), share, SHARE),
        Cores(factor) => within(&field("do.cores"), factor, FACTOR),
        FalsifyUplink(factor) => both_within(&field("do.falsify-uplink"), factor, FACTOR),
        FalsifyDownlink(factor) => both_within(&field("do.falsify-downlink"), factor, FACTOR),
        ClockSkewS(seconds) => within(&field("do.clock-skew-s"), seconds, SIGNED_SECONDS),
        SlowDiskMs(ms) => within(&field("do.slow-disk-ms"), ms, MILLISECONDS),
        FetchSlots { from, to } => {
            within(&field("do.fetch-slots.to"), to as f64, from as f64..=*SLOTS.end())
        }
        FetchAbsent(roots) => within(&field("do.fetch-absent"), f64::from(roots), 1.0..=100_000.0),
        Publish { slot, .. } => within(&field("do.publish.slot"), slot as f64, SLOTS),
        Supply { blocks, size_mb, .. } => {
            within(&field("do.supply.blocks"), blocks as f64, 1.0..=10_000.0)?;
            within(&field("do.supply.size_mb"), size_mb, MIN_SUPPLY_MB..=*SIZE_MB.end())
        }
        ReplaceDisk { offline_s, .. } => {
            within(&field("do.replace-disk.offline_s"), offline_s, SECONDS)
        }
        Fetch { skew, .. } => within(&field("do.fetch.skew"), skew, EXPONENT),
        _ => Ok(()),
    }
}
