use super::*;
use crate::fixture::*;

const PEER: PeerId = PeerId(2);
const EARLY: Result<Alias, Refusal> = Err(Refusal::Early);
const UNWANTED: Result<Alias, Refusal> = Err(Refusal::Unwanted(Dropped::StaleHeader));

struct Rig {
    world: World,
    announcements: Announcements,
    is_behind: bool,
}

impl Rig {
    fn new() -> Self {
        Self { world: World::new(4), announcements: Announcements::default(), is_behind: false }
    }

    /// Says whether the peer is told that its header is refused.
    fn judge(&mut self, theirs: Alias, slot: u64, judged: Result<Alias, Refusal>) -> bool {
        let announced = (theirs, header(slot));
        self.announcements.on_judged(&mut self.world.cx, PEER, announced, judged, self.is_behind);
        self.announcements.check_invariants(|peer| peer == PEER);
        self.world.sent() == [(PEER, Message::Refuse(header(slot).id()))]
    }

    fn meaning(&self, theirs: Alias) -> Meaning {
        self.announcements.meaning(PEER, theirs)
    }

    fn held(&self) -> Vec<Alias> {
        self.announcements.held().map(|(_, theirs, _)| theirs).collect()
    }
}

#[test]
fn a_peers_alias_stands_for_one_block_until_the_peer_gives_it_another() {
    let mut rig = Rig::new();
    rig.judge(10, 1, Ok(1));
    rig.judge(20, 2, Ok(2));
    assert_eq!([10, 20].map(|a| rig.meaning(a)), [Meaning::Block(1), Meaning::Block(2)]);
    assert_eq!(rig.announcements.meaning(PeerId(3), 10), Meaning::Unknown);
    rig.judge(20, 1, Ok(1));
    assert_eq!([10, 20].map(|a| rig.meaning(a)), [Meaning::Block(1); 2]);
    assert!(rig.judge(20, 3, UNWANTED));
    assert_eq!(rig.meaning(20), Meaning::Refused);
    assert_eq!(rig.world.dropped(Dropped::StaleHeader), 1);
    rig.judge(20, 4, EARLY);
    assert_eq!(rig.meaning(20), Meaning::Unknown);
}

#[test]
fn a_peer_that_gives_one_block_ever_more_aliases_has_only_its_newest_remembered() {
    let mut rig = Rig::new();
    let given = (0..3 * MAX_ALIASES).map(|theirs| theirs as Alias);
    given.clone().for_each(|theirs| _ = rig.judge(theirs, 1, Ok(1)));
    let known = given.clone().filter(|&theirs| rig.meaning(theirs) == Meaning::Block(1));
    assert!(known.eq(given.skip(2 * MAX_ALIASES)));
}

#[test]
fn an_early_header_is_refused_once_after_a_short_time_and_held_for_longer() {
    let mut rig = Rig::new();
    let steps = [
        (Duration::ZERO, false, Meaning::Unknown, 1),
        (PATIENCE - NANO, false, Meaning::Unknown, 1),
        (PATIENCE, true, Meaning::Refused, 1),
        (HOLD - NANO, false, Meaning::Refused, 1),
        (HOLD, false, Meaning::Refused, 0),
    ];
    for (after, is_told, meaning, held) in steps {
        rig.world.cx.now = START + after;
        assert_eq!(rig.judge(10, 1, EARLY), is_told);
        assert_eq!((rig.meaning(10), rig.held().len()), (meaning, held));
    }
}

#[test]
fn a_node_that_is_behind_refuses_at_once_but_takes_the_header_if_it_catches_up() {
    let mut rig = Rig { is_behind: true, ..Rig::new() };
    assert!(rig.judge(10, 1, EARLY));
    assert!(!rig.judge(10, 1, Ok(5)));
    assert_eq!((rig.meaning(10), rig.held()), (Meaning::Block(5), vec![]));
    rig.announcements.prune(&set(0..5));
    assert_eq!(rig.meaning(10), Meaning::Block(5));
    rig.announcements.prune(&set(5..6));
    assert_eq!(rig.meaning(10), Meaning::Unknown);
}

#[test]
fn a_further_early_header_pushes_out_the_oldest_and_all_go_with_the_link() {
    let mut rig = Rig::new();
    rig.judge(99, 99, Ok(1));
    for theirs in 0..=MAX_HELD as Alias {
        rig.judge(theirs, theirs.into(), EARLY);
    }
    assert_eq!(rig.held(), sorted(1..=MAX_HELD as Alias));
    rig.announcements.on_link_down(PEER);
    assert_eq!((rig.meaning(99), rig.held()), (Meaning::Unknown, vec![]));
}

#[test]
fn one_that_is_pushed_out_is_refused_so_that_it_is_announced_again() {
    let mut rig = Rig::new();
    (0..MAX_HELD as Alias).for_each(|theirs| assert!(!rig.judge(theirs, theirs.into(), EARLY)));
    rig.announcements.on_judged(&mut rig.world.cx, PEER, (99, header(99)), EARLY, false);
    assert_eq!(rig.world.sent(), [(PEER, Message::Refuse(header(0).id()))]);
    assert_eq!(rig.meaning(0), Meaning::Refused);
}

#[test]
fn a_forgery_is_an_offence() {
    let Rig { mut world, mut announcements, .. } = Rig::new();
    announcements.on_judged(&mut world.cx, PEER, (1, header(1)), Err(Refusal::Forged), false);
    assert_eq!(world.effects().offences(), [(PEER, Offence::BadHeader)]);
}

#[test]
fn a_burst_of_unwanted_pieces_gets_one_stop() {
    let Rig { mut world, mut announcements, .. } = Rig::new();
    let [first, second] = [1, 2].map(|slot| world.know(header(slot)).alias);
    for ours in [first, first, second, second] {
        announcements.stop(&mut world.cx, PEER, ours, &world.catalog);
    }
    assert_eq!(world.sent(), [1, 2].map(|slot| (PEER, Message::Stop(header(slot).id()))));
    assert_eq!(world.dropped(Dropped::UnwantedPiece), 4);
}
