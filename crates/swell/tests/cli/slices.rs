//! `swell publish --stream` into `swell read`, through pipes.

use std::io::{Read, Write};
use std::process::Stdio;

use crate::chain::Chain;
use crate::common::Network;

#[test]
fn a_pipe_is_read_at_another_validator_before_it_ends() {
    let chain = Chain(Network::init(2, "--told-slots"));
    let (network, _running) = (&chain.0, chain.0.start(0..2));
    let spawn = |line: String| {
        let mut command = network.command(&line);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    for is_finished in [true, false] {
        let slot = network.status(0).next_turn.unwrap();
        (0..2).for_each(|node| chain.advance(node, slot));
        network.fails(&format!("publish --stream --slot {slot} @1"), "is not this validator's");
        let mut reader = spawn(format!("read {slot} @1"));
        let mut writer = spawn(format!("publish --stream --wait --slot {slot} @0"));
        let parts = [&b"the first part, "[..], &[b'x'; 300_000]];
        for part in parts {
            writer.stdin.as_mut().unwrap().write_all(part).unwrap();
            let mut read = vec![0; part.len()];
            reader.stdout.as_mut().unwrap().read_exact(&mut read).unwrap();
            assert!(read == part);
        }
        if !is_finished {
            writer.kill().unwrap();
        }
        let (written, read) =
            (writer.wait_with_output().unwrap(), reader.wait_with_output().unwrap());
        let (root, end) =
            (String::from_utf8(written.stdout).unwrap(), String::from_utf8(read.stderr).unwrap());
        if is_finished {
            assert_eq!((read.status.code(), &end), (Some(0), &root));
            assert!(network.output(&format!("get {} @1", root.trim())).stdout == parts.concat());
        } else {
            assert!(read.status.code() == Some(3) && end.starts_with("abandoned"), "{end}");
            network.fails(&format!("publish --stream --slot {slot} @0"), "has a stream");
        }
    }
}
