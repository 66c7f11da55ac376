//! Several proposers in a slot, from the command line.

use crate::chain::Chain;
use crate::common::{Network, eventually};

#[test]
fn a_slots_blocks_are_listed_and_any_validator_gathers_their_certificates() {
    let chain = Chain(Network::init(3, "--told-slots --proposers-per-slot all"));
    let (network, _running) = (&chain.0, chain.0.start(0..3));
    (0..3).for_each(|node| chain.advance(node, 1));
    for proposer in 0..2 {
        std::fs::write(network.path("block"), format!("from {proposer}")).unwrap();
        let root = network.output(&format!("publish block --slot 1 @{proposer}")).stdout;
        let root = String::from_utf8(root).unwrap();
        let line = format!("{} {} 6\n", root.trim(), network.status(proposer).swarm.key);
        let list = || String::from_utf8(network.output("blocks 1 @2").stdout).unwrap();
        eventually("the block is listed", || list().contains(&line));
        for format in ["", "--binary"] {
            network.succeeds(&format!(
                "certificate {} --out proof --two-thirds {format} --timeout-ms 60000 @2",
                root.trim()
            ));
            network.succeeds(&format!(
                "verify certificate proof --roster net/roster.toml --two-thirds {format}"
            ));
        }
    }
}
