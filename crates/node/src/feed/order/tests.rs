use swell_protocol::PublicKey;
use swell_protocol::custody::Retained;

use super::*;

struct Rig {
    order: Order,
    log: FeedLog,
    now: Instant,
}

fn block(slot: Slot, proposer: u8, root: u8) -> BlockId {
    BlockId { slot, proposer: PublicKey([proposer; 32]), root: Root::from_bytes([root; 32]) }
}

fn chain(slot: Slot, standing: Standing) -> Chain {
    let (oldest, first_live) = (slot.saturating_sub(100), slot.saturating_sub(4));
    let retained = Retained { oldest, expired_before: oldest, first_live, ..Retained::default() };
    Chain { retained, slot, first_live, last_live: slot + 4, standing, ..Chain::default() }
}

impl Rig {
    fn in_slot(slot: Slot) -> Self {
        let (now, log) = (Instant::now(), FeedLog::new(1));
        let mut rig = Self { order: Order::new(now, &log), log, now };
        rig.order.begin();
        rig.hear(slot);
        rig
    }

    /// The node has just read its peers' lists.
    fn hear(&mut self, slot: Slot) {
        let chain = chain(slot, Standing::InStep);
        let heard = Some(chain.retained.oldest..chain.first_live);
        let report = Report { lacking: Lacking::default(), is_thorough: true, heard };
        self.order.on_chain(self.now, chain, Some(report));
    }

    fn doubt(&mut self, slot: Slot) {
        self.order.on_chain(self.now, chain(slot, Standing::Unsure), None);
    }

    fn restart(&mut self, slot: Slot) {
        self.log.complete = self.order.complete();
        self.order = Order::new(self.now, &self.log);
        self.doubt(slot);
    }

    fn headers(&mut self, slots: impl IntoIterator<Item = Slot>) {
        slots.into_iter().for_each(|slot| self.order.on_header(self.now, block(slot, 1, 1)));
    }

    fn ready(&mut self, slots: impl IntoIterator<Item = Slot>) {
        slots.into_iter().for_each(|slot| self.order.on_ready(self.now, block(slot, 1, 1), 9));
    }

    fn lacks(&mut self, blocks: &[Slot], unjudged: &[Slot]) {
        let blocks = Vec::from_iter(blocks.iter().map(|&slot| block(slot, 1, 1)));
        let lacking = Lacking { blocks, unjudged: unjudged.iter().copied().collect() };
        self.order.on_lacking(self.now, lacking);
    }

    /// The entries that have come once so much more time has passed.
    fn after(&mut self, time: Duration) -> String {
        self.now += time;
        let entries = Vec::from_iter(std::iter::from_fn(|| self.order.next(self.now).ok()));
        entries.iter().for_each(|&entry| self.log.push(entry, 0));
        let word = |entry| match entry {
            FeedEntry::Block { block, is_late: false, .. } => block.slot.to_string(),
            FeedEntry::Block { block, .. } => format!("late:{}", block.slot),
            FeedEntry::Gap(block) => format!("gap:{}", block.slot),
            FeedEntry::Outage { first, last } => format!("outage:{first}-{last}"),
        };
        Vec::from_iter(entries.into_iter().map(word)).join(" ")
    }
}

const AT_ONCE: Duration = Duration::ZERO;

#[test]
fn a_block_waits_for_lower_headers_and_for_nothing_else() {
    let mut rig = Rig::in_slot(10);
    rig.ready([7]);
    rig.order.on_header(rig.now, block(9, 1, 1));
    rig.ready([11, 10]);
    assert_eq!(rig.after(HOLD / 2), "7");
    rig.ready([9]);
    assert_eq!(rig.after(AT_ONCE), "9 10 11");
    assert_eq!(rig.order.unsettled_since(), None);
}

#[test]
fn a_block_that_is_passed_over_is_a_gap_and_then_late() {
    let mut rig = Rig::in_slot(10);
    rig.order.on_header(rig.now, block(9, 1, 1));
    rig.ready([10]);
    assert_eq!(rig.order.next(rig.now), Err(Some(rig.now + HOLD)));
    assert_eq!(rig.after(HOLD), "gap:9 10");
    rig.order.on_header(rig.now, block(9, 1, 1));
    rig.order.on_header(rig.now, block(11, 1, 1));
    assert_eq!(rig.after(PATIENCE), "gap:11");
    rig.ready([11, 9, 8, 10]);
    assert_eq!(rig.after(AT_ONCE), "late:8 late:9 late:11");
}

#[test]
fn a_rival_root_is_late_and_another_proposer_is_not() {
    let mut rig = Rig::in_slot(10);
    for (block, word) in [(block(9, 2, 2), "9"), (block(9, 1, 2), "9"), (block(9, 2, 1), "late:9")]
    {
        rig.order.on_ready(rig.now, block, 9);
        assert_eq!(rig.after(AT_ONCE), word);
    }
}

#[test]
fn a_restart_gives_what_was_missed_in_order_and_nothing_twice() {
    let mut rig = Rig::in_slot(10);
    rig.ready(5..=10);
    rig.after(AT_ONCE);
    rig.log.drop_oldest(2, 7);
    rig.restart(30);
    rig.ready((5..=11).chain([30]));
    for slot in [14, 13, 12] {
        assert_eq!(rig.after(PATIENCE / 2), "");
        rig.ready([slot]);
    }
    rig.hear(30);
    assert_eq!(rig.after(AT_ONCE), "11 12 13 14 30");
}

#[test]
fn catching_up_that_stands_still_holds_nothing_back() {
    let mut rig = Rig::in_slot(10);
    rig.restart(30);
    rig.ready([20, 30]);
    assert_eq!(rig.after(PATIENCE), "20 30");
    rig.ready([21, 31]);
    assert_eq!(rig.after(AT_ONCE), "late:21 31");
}

#[test]
fn slots_that_expired_unheard_are_an_outage() {
    let mut rig = Rig::in_slot(10);
    rig.hear(1000);
    assert_eq!(rig.after(AT_ONCE), "outage:6-899");
    rig.restart(2000);
    rig.ready([1950]);
    rig.hear(2000);
    assert_eq!(rig.after(AT_ONCE), "outage:900-1899 1950");
}

#[test]
fn a_block_of_a_false_slot_waits_and_a_log_of_false_slots_is_given_up() {
    let mut rig = Rig::in_slot(10);
    rig.ready([5000, 10]);
    assert_eq!(rig.after(PATIENCE), "10");
    assert!(!rig.order.is_contradicted_by(10));
    rig.hear(5000);
    rig.after(AT_ONCE);
    rig.hear(11);
    assert!(rig.order.is_contradicted_by(11));
}

#[test]
fn unjudged_slots_are_waited_for_and_then_reported_once() {
    let mut rig = Rig::in_slot(20);
    rig.lacks(&[6], &[2, 3, 5, 7, 9, 12]);
    rig.ready([8, 20]);
    assert_eq!(rig.after(HOLD / 2), "");
    rig.lacks(&[6], &[2, 3, 5, 7, 9]);
    rig.ready([9]);
    assert_eq!(rig.after(HOLD / 2), "outage:2-5 gap:6 outage:7-7 8 9 20");
    rig.restart(20);
    rig.lacks(&[6], &[2, 3, 4, 5, 7]);
    assert_eq!(rig.after(PATIENCE), "");
    rig.ready([3]);
    assert_eq!(rig.after(AT_ONCE), "late:3");
}

#[test]
fn a_slot_that_expires_unjudged_is_an_outage() {
    let mut rig = Rig::in_slot(20);
    rig.lacks(&[], &[5]);
    rig.order.chain = chain(110, Standing::InStep);
    rig.lacks(&[], &[]);
    assert_eq!(rig.after(PATIENCE), "outage:5-5");
}

#[test]
fn an_outage_names_no_slot_whose_only_block_comes() {
    let mut rig = Rig::in_slot(10);
    rig.restart(200);
    rig.order.chain.has_one_proposer = true;
    rig.ready([50, 98, 99]);
    rig.hear(200);
    assert_eq!(rig.after(AT_ONCE), "outage:0-49 outage:51-97 50 98 99");
}

#[test]
fn a_node_that_stays_unsure_reports_the_slots_that_expire() {
    let mut rig = Rig::in_slot(10);
    rig.restart(200);
    rig.ready([200]);
    assert_eq!(rig.after(PATIENCE), "outage:0-99 200");
    rig.doubt(350);
    assert_eq!(rig.after(PATIENCE), "outage:100-249");
}

#[test]
fn the_blocks_of_a_long_cut_come_in_order_and_as_soon_as_they_can() {
    let mut rig = Rig::in_slot(10);
    rig.headers([10]);
    rig.doubt(11);
    assert_eq!(rig.after(2 * PATIENCE), "");
    rig.ready([30]);
    assert_eq!(rig.after(HOLD), "");
    rig.headers([11, 12]);
    rig.hear(30);
    assert_eq!(rig.order.wanted(rig.now, 9).len(), 3);
    for (slot, words) in [(12, ""), (10, "10"), (11, "11 12 30")] {
        assert_eq!(rig.after(PATIENCE - HOLD), "");
        rig.ready([slot]);
        assert_eq!(rig.after(AT_ONCE), words);
    }
}

#[test]
fn the_blocks_of_an_absence_that_are_still_live_are_no_gaps() {
    let mut rig = Rig::in_slot(10);
    rig.doubt(11);
    assert_eq!(rig.after(PATIENCE), "");
    rig.headers([27]);
    rig.hear(30);
    rig.headers([28]);
    rig.ready([30]);
    for (slot, words) in [(27, "27"), (28, "28 30")] {
        assert_eq!(rig.after(2 * HOLD), "");
        rig.ready([slot]);
        assert_eq!(rig.after(AT_ONCE), words);
    }
}

#[test]
fn a_gap_is_wanted_until_it_comes_or_expires_or_its_proposer_has_had_two_blocks() {
    let mut rig = Rig::in_slot(10);
    rig.headers([7, 8, 9, 10]);
    assert_eq!(rig.order.wanted(rig.now, 9), []);
    rig.after(PATIENCE);
    assert_eq!(rig.order.wanted(rig.now, 9).len(), 4);
    rig.ready([8]);
    [2, 3].into_iter().for_each(|root| rig.order.on_ready(rig.now, block(9, 1, root), 9));
    rig.after(AT_ONCE);
    rig.order.chain = chain(108, Standing::InStep);
    assert_eq!(rig.order.wanted(rig.now, 9).len(), 1);
}

#[test]
fn a_false_jump_of_the_whole_chain_hides_no_later_outage() {
    let mut rig = Rig::in_slot(10);
    rig.hear(1_000_000);
    assert_eq!(rig.after(AT_ONCE), "outage:6-999899");
    rig.restart(200);
    rig.hear(200);
    rig.lacks(&[], &[150]);
    assert_eq!(rig.after(PATIENCE), "outage:0-99 outage:150-150");
    assert_eq!(rig.order.complete(), Some(0..196));
}

#[test]
fn no_block_is_held_back_until_it_is_deleted() {
    let mut rig = Rig::in_slot(10);
    rig.restart(105);
    rig.headers([7]);
    rig.ready([6, 8, 20]);
    rig.order.chain.retained.deletable_before = 7;
    assert_eq!(rig.after(AT_ONCE), "outage:0-4 6");
    rig.hear(105);
    assert_eq!(rig.after(AT_ONCE), "");
    rig.order.chain.retained = Retained { oldest: 9, deletable_before: 9, ..Retained::default() };
    assert_eq!(rig.after(AT_ONCE), "gap:7 8 20");
}

#[test]
fn a_chain_that_begins_at_a_high_slot_is_no_outage() {
    let mut rig = Rig::in_slot(0);
    rig.order = Order::new(rig.now, &rig.log);
    rig.hear(0);
    rig.hear(1_000_000);
    rig.ready([1_000_000]);
    assert_eq!(rig.after(AT_ONCE), "1000000");
    rig.hear(1_000_000);
    assert_eq!(rig.after(AT_ONCE), "");
    assert_eq!(rig.order.complete(), Some(999_900..999_996));
}

#[test]
fn an_absence_of_most_of_a_retention_reports_the_empty_slots_that_expired_in_it() {
    for (back_in, said) in [(255, ""), (270, "outage:103-169"), (400, "outage:103-299")] {
        let mut rig = Rig::in_slot(10);
        (11..=200).for_each(|slot| rig.hear(slot));
        rig.order.chain.has_one_proposer = true;
        rig.ready(100..103);
        rig.after(AT_ONCE);
        rig.now += HOLD;
        let chain = Chain { has_one_proposer: true, ..chain(back_in, Standing::InStep) };
        let heard = Some(chain.retained.oldest..chain.first_live);
        let report = Report { lacking: Lacking::default(), is_thorough: true, heard };
        rig.order.on_chain(rig.now, chain, Some(report));
        assert_eq!(rig.after(AT_ONCE), said);
    }
}

#[test]
#[should_panic = "slot 105 has no line"]
fn known_issue_a_straggler_that_expires_in_a_short_absence_gets_a_line() {
    let mut rig = Rig::in_slot(10);
    (11..=200).for_each(|slot| rig.hear(slot));
    // The block of slot 105 spreads in slot 201.
    rig.restart(220);
    rig.hear(220);
    assert!(rig.after(PATIENCE).contains("outage"), "slot 105 has no line");
}

#[test]
fn a_validator_outside_the_set_fetches_each_block_at_its_header() {
    let mut rig = Rig::in_slot(10);
    rig.order.chain.is_outside = true;
    rig.headers([9]);
    assert_eq!(rig.order.wanted(rig.now, 9).len(), 1);
}

#[test]
fn a_block_that_never_comes_holds_up_no_feed_outside_the_set() {
    let mut rig = Rig::in_slot(10);
    rig.order.chain.is_outside = true;
    rig.headers([9, 10]);
    rig.ready([10]);
    assert_eq!(rig.after(HOLD), "gap:9 10");
}

#[test]
fn on_an_outrun_chain_an_outage_lasts_until_the_first_listed_header() {
    for (back_from, said) in [(10, "outage:0-223"), (200, "outage:0-223"), (1200, "")] {
        let mut rig = Rig::in_slot(10);
        (11..=back_from).for_each(|slot| rig.hear(slot));
        rig.log.complete = rig.order.complete();
        rig.order = Order::new(rig.now, &rig.log);
        let mut chain = chain(1400, Standing::InStep);
        chain.retained =
            Retained { oldest: 184, expired_before: 184, outrun_before: 1300, ..chain.retained };
        let lacking = Lacking { blocks: vec![block(224, 1, 1)], ..Lacking::default() };
        let report = Report { lacking, is_thorough: true, heard: Some(184..1396) };
        rig.order.on_chain(rig.now, chain, Some(report));
        assert_eq!(rig.after(AT_ONCE), said);
    }
}
