//! What a process can tell of its own disk and host, and what its voters believe of that.

use swell_types::wire::grants::Format5GrantFile;
use swell_types::wire::repair::Slots;
use swell_types::wire::{Field, List};

use super::grants::running;
use super::*;

/// Node 0 crashes, and its files are started with this configuration. Says if it keeps its slot with two peers.
fn inherits(first: fn(&mut Config), next: fn(&mut Config)) -> bool {
    let mut net = Net::with(4, 4, false);
    for configure in [first, next] {
        let last = net.nodes[0].clone();
        net.wipe(0);
        net.nodes[0] = net.configured(0, configure);
        net.nodes[0].read_disk_of(&last, net.now);
        net.begin(10);
        net.link(0, 1..3);
        net.run(4.0);
    }
    net.signs(10)
}

#[test]
fn files_that_are_copied_back_into_their_directory_inherit_nothing() {
    assert!(inherits(|it| it.socket = [1; 4], |it| it.socket = [1; 4]));
    assert!(!inherits(|it| it.socket = [1; 4], |it| (it.socket, it.guard) = ([1; 4], [1; 4])));
}

/// Node 0 is cut off in the told slot 10, and its key starts on a host that differs so. Gives the seconds until that signs
/// any slot, and whether it then signs slot 10.
fn successor(
    is_heir: bool,
    is_behind_nat: bool,
    change: fn(&mut Config, &mut Place),
) -> (u64, bool) {
    let mut net = Net::with(4, 4, false);
    net.nodes[0].seen_at = if is_behind_nat { [9; 4] } else { net.nodes[0].address };
    net.begin(10);
    net.link(0, 1..4);
    net.run(10.0);
    let last = net.nodes[0].clone();
    net.wipe(0);
    let mut address = last.address;
    let node = net.configured(0, |it| {
        (it.socket, it.directory) = (last.config.socket, last.config.directory);
        change(it, &mut address);
    });
    net.nodes[0] =
        Node { address, seen_at: if is_behind_nat { last.seen_at } else { address }, ..node };
    if is_heir {
        net.nodes[0].read_disk_of(&last, net.now);
    }
    net.begin(10);
    net.link(0, 1..4);
    let started_at = net.now;
    net.run(0.25);
    while !net.signs(12) && net.now - started_at < Duration::from_secs(60) {
        net.run(0.25);
    }
    ((net.now - started_at).as_secs(), net.signs(10))
}

#[test]
fn a_restart_at_the_same_address_waits_for_nothing() {
    assert_eq!(successor(true, false, |_, _| {}), (0, true));
    assert_eq!(successor(false, false, |_, _| {}), (0, false), "an empty disk");
    assert_eq!(successor(true, false, |it, _| it.socket = [7; 4]), (0, true), "a new container");
}

#[test]
fn a_clone_with_all_the_names_of_its_original_waits_and_refuses_what_that_could_sign() {
    for is_heir in [true, false] {
        assert_eq!(successor(is_heir, false, |_, address| *address = [7; 4]), (22, false));
        assert_eq!(successor(is_heir, true, |_, _| {}), (22, false), "both are behind one sentry");
    }
}

#[test]
fn an_address_that_has_moved_to_another_host_shortens_no_wait() {
    let other_host = |it: &mut Config, _: &mut Place| (it.socket, it.directory) = ([7; 4], [7; 4]);
    assert_eq!(successor(false, false, other_host), (22, false));
    assert_eq!(successor(true, false, other_host), (22, true), "it looks like a reboot");
}

#[test]
fn a_clone_that_stops_does_not_give_back_the_key_of_its_original() {
    let mut net = running();
    let original = net.nodes[0].clone();
    for _ in 0..2 {
        let last = net.nodes[0].clone();
        net.wipe(0);
        net.nodes[0] = net.configured(0, |it| it.directory = original.config.directory);
        net.nodes[0].read_disk_of(&last, net.now);
        net.begin(10);
        net.link(0, 1..4);
        net.run(2.0);
        assert!(!net.signs(12));
        net.stop(0);
    }
}

/// A file of format 5 in which process 1 has stopped with this role, has called slots 20 and 21 unused, and has granted
/// validator 0's key to process 2.
fn format_5(has_twin: bool, role: Option<u8>) -> GrantFile {
    let head = [&[0; 4][..], &[1], &[1; 8], &[0; 4], &[0, u8::from(has_twin), 1]].concat();
    let grants = [&[1][..], &key(0).public().0, &[2; 12], &[0; 6]].concat();
    let unused = List::<_, 1>(vec![Slots { start: 20, end: 22 }]).encoded();
    let annex =
        role.map(|role| [&[0; 5][..], &[role], &[0; 5], &[1, 9, 0], &[0], &unused].concat());
    Format5GrantFile::decoded(&[head, grants, annex.unwrap_or_default()].concat()).unwrap().into()
}

#[test]
fn spares_and_retired_disks_of_format_5_are_spares() {
    let roles = [(false, None), (false, Some(0)), (true, Some(2)), (true, Some(3))];
    let spares = [(true, Some(0)), (true, Some(1)), (true, Some(4))];
    for (has_twin, role) in roles.into_iter().chain(spares) {
        let mut net = Net::with(4, 4, false);
        let news = GrantNews::Read(Some(format_5(has_twin, role).into()));
        let Node { signer, members, .. } = &mut net.nodes[0];
        signer.on_grant_news(net.now, members, &news);
        let signs = spares::signs_among(&mut net, 4, 30.0) || net.signs(22);
        assert_eq!(signs, !spares.contains(&(has_twin, role)), "{role:?}");
    }
}

#[test]
fn slots_that_format_5_has_called_unused_stay_refused() {
    let ends: [fn(&mut Net); 3] = [
        |_| {},
        |net| net.restart(0),
        |net| {
            net.stop(0);
            net.move_key();
        },
    ];
    for end in ends {
        let mut net = Net::with(4, 4, false);
        let Node { signer, members, .. } = &mut net.nodes[0];
        signer.on_grant_news(
            net.now,
            members,
            &GrantNews::Read(Some(format_5(false, Some(2)).into())),
        );
        assert!(!spares::signs_among(&mut net, 4, 10.0));
        end(&mut net);
        net.begin(20);
        net.link(0, 1..4);
        net.run(4.0);
        assert_eq!([20, 21, 22].map(|slot| net.signs(slot)), [false, false, true]);
    }
}

#[test]
fn the_grants_of_format_5_keep_their_holders() {
    for role in [None, Some(2)] {
        for is_heir in [true, false] {
            let mut net = Net::with(4, 4, false);
            let mut file = format_5(false, role);
            for Node { signer, members, .. } in &mut net.nodes[1..] {
                signer.on_grant_news(net.now, members, &GrantNews::Read(Some(file.clone().into())));
            }
            file.processes.0[0].process = if is_heir { [2; 8] } else { [3; 8] };
            let Node { signer, members, .. } = &mut net.nodes[0];
            signer.on_grant_news(net.now, members, &GrantNews::Read(Some(file.into())));
            net.begin(10);
            net.link(0, 1..3);
            net.run(4.0);
            assert_eq!(net.signs(10), is_heir);
        }
    }
}

#[test]
#[should_panic(expected = "both sign")]
fn known_issue_perfect_clone_a_host_with_all_the_names_and_the_address_of_a_living_one_waits() {
    let (mut net, original) = (running(), running());
    net.restart(0);
    net.begin(10);
    net.link(0, 1..4);
    net.run(0.25);
    assert!(!(net.signs(10) && original.signs(10)), "both sign");
}
