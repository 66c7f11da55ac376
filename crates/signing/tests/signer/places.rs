//! What a process can tell of its own disk and host.

use swell_types::wire::Field;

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

#[test]
fn only_a_reboot_of_the_same_machine_waits_for_no_lease() {
    let first = |it: &mut Config| it.host = Some(([1; 4], [1; 4]));
    assert!(inherits(first, |it| it.host = Some(([1; 4], [2; 4]))));
    assert!(!inherits(first, |it| it.host = Some(([2; 4], [2; 4]))));
    assert!(!inherits(first, first), "a snapshot may be mounted beside its original");
    assert!(!inherits(|_| {}, |_| {}));
}

#[test]
fn a_file_with_no_annex_keeps_its_heir_and_its_grants() {
    let mut net = running();
    for index in 0..4 {
        let file = net.nodes[index].grants.as_mut().unwrap();
        assert_eq!(GrantFile::decoded(&file.encoded()).as_ref(), Ok(&**file));
        file.annex.0 = None;
        **file = GrantFile::decoded(&file.encoded()).unwrap();
        net.restart(index);
    }
    let heir = net.nodes[0].clone();
    for (node, signs) in [(net.process(0), false), (heir, true)] {
        super::takeovers::take_over(&mut net, node, 1..3);
        assert_eq!(net.signs(10), signs);
    }
}
