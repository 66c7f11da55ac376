//! Every way in which four validators and their spares can end, and start again on two sides of a partition.

use self::End::*;
use super::spares::{mesh, spares_of};
use super::*;

/// How a validator's processes have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    /// It had no spare, and has crashed.
    Alone,
    /// Both have crashed.
    Crashed,
    /// The active one has stopped while its spare stood by.
    HandedOver,
    /// It has stopped after its spare had crashed.
    AfterCrash,
    /// It has stopped after its spare had stopped.
    AfterStop,
}

const ENDS: [End; 5] = [Alone, Crashed, HandedOver, AfterCrash, AfterStop];

/// The net has the disks of the active processes. The spares' disks are beside it.
fn ended(ends: [End; 4]) -> (Net, Vec<Node>) {
    let mut net = mesh();
    let mut spares = spares_of(&mut net, ends.iter().filter(|&&it| it != Alone).count());
    for _ in 0..5 {
        net.run(1.0);
        for (index, spare) in spares.iter_mut().enumerate().filter(|it| ends[it.0] != AfterCrash) {
            twins::meet(&mut net.nodes[index], spare, net.now);
        }
    }
    for (index, spare) in spares.iter_mut().enumerate() {
        spare.signer.on_report(net.now, &spare.members, &Report::Tick(Links::default()));
        let mut own = std::mem::replace(&mut net.nodes[index], spare.clone());
        if ends[index] == AfterStop {
            net.stop_beside(index, &mut own);
        }
        net.deliver(index);
        *spare = std::mem::replace(&mut net.nodes[index], own);
    }
    net.run(0.25);
    for (index, spare) in spares.iter_mut().enumerate() {
        match ends[index] {
            HandedOver => net.stop_beside(index, spare),
            AfterCrash | AfterStop => net.stop(index),
            Alone | Crashed => {}
        }
    }
    (net, spares)
}

/// Starts these disks on one side, and gives the keys that sign there in the end. The operator promotes some.
fn signers(net: &mut Net, disks: [Option<&Node>; 4], promoted: [bool; 4]) -> [bool; 4] {
    for (index, disk) in disks.iter().enumerate() {
        net.wipe(index);
        if let Some(disk) = disk {
            net.nodes[index] = (*disk).clone();
            net.restart(index);
            if promoted[index] {
                net.promote(index);
            }
        }
    }
    let up = Vec::from_iter((0..4).filter(|&it| disks[it].is_some()));
    up.iter().for_each(|&one| net.link(one, up.iter().copied().filter(|&it| it > one)));
    net.run(50.0);
    net.begin(net.slot + 10);
    net.run(2.0);
    std::array::from_fn(|index| net.nodes[index].may_sign(net.now, net.slot).is_ok())
}

/// Those with spares come first, and the order of the others does not matter.
fn all_ends() -> impl Iterator<Item = [End; 4]> {
    let choices = (0..5usize.pow(4)).map(|n| [0, 1, 2, 3].map(|it| n / 5usize.pow(it) % 5));
    choices.filter(|it| it.iter().rev().is_sorted()).map(|it| it.map(|nth| ENDS[nth]))
}

/// The two sides of a partition. The first has the spares of the validators whose bits are set, or nothing of them.
fn sides(ends: [End; 4], swapped: u8) -> [[bool; 4]; 2] {
    [0, 1].map(|side| {
        let (mut net, spares) = ended(ends);
        let first = net.nodes.clone();
        let disk =
            |it: usize| if swapped >> it & 1 == side { first.get(it) } else { spares.get(it) };
        signers(&mut net, [0, 1, 2, 3].map(disk), [false; 4])
    })
}

fn both_sign(ends: [End; 4], swapped: u8) -> bool {
    let [one, other] = sides(ends, swapped);
    (0..4).any(|it| one[it] && other[it])
}

#[test]
fn no_key_signs_on_both_sides_however_the_processes_have_ended() {
    for ends in all_ends() {
        // Swapping the two sides changes nothing.
        for swapped in 0..8 {
            assert!(!both_sign(ends, swapped), "{ends:?} {swapped:03b}");
        }
    }
}

#[test]
fn the_hosts_that_have_the_keys_go_on_once_their_operators_say_that_they_are_alone() {
    for ends in all_ends() {
        let (mut net, spares) = ended(ends);
        let first = net.nodes.clone();
        let disk = |it: usize| if ends[it] == HandedOver { spares.get(it) } else { first.get(it) };
        let promoted = ends.map(|it| !matches!(it, Alone | HandedOver));
        assert_eq!(signers(&mut net, [0, 1, 2, 3].map(disk), promoted), [true; 4], "{ends:?}");
    }
}

#[test]
fn the_spares_go_on_once_they_are_promoted() {
    for ends in all_ends() {
        let (mut net, spares) = ended(ends);
        let first = net.nodes.clone();
        let disks = [0, 1, 2, 3].map(|it| spares.get(it).or(first.get(it)));
        assert_eq!(signers(&mut net, disks, ends.map(|it| it != Alone)), [true; 4], "{ends:?}");
    }
}

#[test]
fn hosts_that_have_stopped_without_their_spares_go_on_beside_a_new_host() {
    let (mut net, _) = ended([AfterCrash, AfterCrash, Alone, Alone]);
    let (first, new) = (net.nodes.clone(), net.process(3));
    let disks = [0, 1, 2, 3].map(|it| Some(if it == 3 { &new } else { &first[it] }));
    assert_eq!(signers(&mut net, disks, [false; 4]), [true; 4]);
}

/// Validators 0 and 1 each have an old host on one side of a partition, and a new one on the other.
#[test]
fn crossed_hosts_do_not_grant_their_keys_to_each_others_successors() {
    let [one, other] = [0, 1].map(|side| {
        let mut net = mesh();
        let (first, new) = (net.nodes.clone(), net.process(1 - side));
        let disk = |it: usize| match it {
            _ if it == 1 - side => Some(&new),
            _ => first.get(it).filter(|_| it % 2 == side),
        };
        let disks = [0, 1, 2, 3].map(disk);
        signers(&mut net, disks, [false; 4]);
        // Only node 0 has turns, so the others ask for their votes when they publish.
        let (now, slot) = (net.now, net.slot);
        net.nodes.iter_mut().for_each(|it| it.begin_signing(now, slot));
        net.run(1.0);
        let signs = |it: &Node| it.signer.may_sign(net.now, &it.members, slot, None).is_ok();
        Vec::from_iter(net.nodes.iter().map(signs))
    });
    assert!(!(0..4).any(|it| one[it] && other[it]), "both sign");
    assert!(one[1] && other[0], "each new host has two voters that are sound");
}
