//! Blocks that are read while they are written.

use bytes::Bytes;
use swell_node::{
    Abandonment, Error, GuardError, Node, PublishError, Root, StreamEnd, StreamPart, StreamReader,
    Upstream, hooks,
};

use crate::common::{
    Cluster, MAX_BLOCK_BYTES, PATIENCE, advance, assert_everywhere, block, key, ready,
};

fn root_of(bytes: &Bytes) -> Root {
    swell_codec::encode(bytes.clone()).unwrap().commitment().root()
}

async fn next(reader: &mut StreamReader) -> StreamPart {
    tokio::time::timeout(PATIENCE, reader.next()).await.expect("a reader was left waiting").unwrap()
}

/// Asserts that each reader's next slices are these bytes.
async fn assert_read(readers: &mut [StreamReader], bytes: &[u8]) {
    for reader in readers {
        let mut rest = bytes;
        while !rest.is_empty() {
            let StreamPart::Slice(slice) = next(reader).await else {
                panic!("{reader:?} has ended")
            };
            rest = rest.strip_prefix(&slice[..]).expect("other bytes were read");
        }
    }
}

async fn assert_end(readers: &mut [StreamReader], end: StreamEnd) {
    for reader in readers {
        assert_eq!(next(reader).await, StreamPart::End(end));
    }
}

fn available(bytes: &Bytes) -> StreamEnd {
    StreamEnd::Available { root: root_of(bytes), block_bytes: bytes.len() as u64 }
}

fn readers(nodes: &[Node], slot: u64) -> Vec<StreamReader> {
    nodes.iter().map(|node| node.read_stream(slot, None)).collect()
}

#[tokio::test]
async fn validators_and_followers_read_each_part_before_the_next_is_written() {
    let cluster = Cluster::new(6);
    let start = |index: usize, upstreams: &[usize]| {
        let upstream = |&at: &usize| Upstream {
            key: key(at).public(),
            address: cluster.validators[at].address.clone().filter(|_| at >= 4),
        };
        let builder = cluster.builder_for(index, &cluster.validators[..4]);
        let followers = [4, 5].into_iter().filter(|&it| it > index).map(|it| key(it).public());
        builder.follow(upstreams.iter().map(upstream)).followers(followers).start().unwrap()
    };
    let mut nodes = Vec::from_iter((0..4).map(|index| start(index, &[])));
    nodes.extend([start(4, &[0, 1, 2]), start(5, &[4])]);
    ready(&nodes).await;

    let parts = [block(1, 1), block(2, 700_000), vec![7; 900_000].into(), block(3, 5_000)];
    let bytes = Bytes::from(parts.concat());
    let (mut early, _never_polled) = (readers(&nodes, 0), readers(&nodes, 0));
    let mut writer = nodes[0].open_stream(0).await.unwrap();
    for part in &parts {
        writer.write(part).unwrap();
        assert_read(&mut early, part).await;
    }
    let publication = writer.finish().await.unwrap();
    assert_eq!(publication.root(), root_of(&bytes), "it has the root of a plain block");
    assert_end(&mut early, available(&bytes)).await;
    assert_everywhere(&nodes, root_of(&bytes), &bytes).await;
    publication.dispersed(PATIENCE).await.unwrap();

    let mut late = readers(&nodes, 0);
    assert_read(&mut late, &bytes).await;
    assert_end(&mut late, available(&bytes)).await;
    assert_eq!(nodes[0].publish(0, bytes.clone()).await.unwrap().root(), root_of(&bytes));
    let again = nodes[0].open_stream(0).await;
    assert!(matches!(again, Err(Error::Guard(GuardError::AlreadySigned(0, _)))), "{again:?}");
}

#[tokio::test]
async fn blocks_that_are_empty_plain_or_written_at_once_are_read_alike() {
    let cluster = Cluster::new(3);
    let nodes = cluster.start().await;
    for (slot, size) in [0, 20, 2_900_000, 100_000].into_iter().enumerate() {
        let (proposer, slot, bytes) = (&nodes[slot % 3], slot as u64, block(slot as u8, size));
        advance(&nodes, slot).await;
        let mut readers = readers(&nodes, slot);
        if slot == 3 {
            proposer.publish(slot, bytes.clone()).await.unwrap();
        } else {
            let mut writer = proposer.open_stream(slot).await.unwrap();
            bytes.chunks(997).for_each(|part| writer.write(part).unwrap());
            writer.finish().await.unwrap();
        }
        assert_read(&mut readers, &bytes).await;
        assert_end(&mut readers, available(&bytes)).await;
    }
}

#[tokio::test]
async fn a_sole_validator_reads_its_own_stream() {
    let cluster = Cluster::new(1);
    let nodes = cluster.start().await;
    let (mut readers, bytes) = (readers(&nodes, 0), block(0, 2_000_000));
    let mut writer = nodes[0].open_stream(0).await.unwrap();
    for part in bytes.chunks(500_000) {
        writer.write(part).and_then(|()| writer.flush()).unwrap();
        assert_read(&mut readers, part).await;
    }
    writer.finish().await.unwrap();
    assert_end(&mut readers, available(&bytes)).await;
}

#[tokio::test]
async fn a_stream_that_is_out_of_turn_too_long_dropped_or_late_says_why() {
    let cluster = Cluster::new(3);
    let nodes = cluster.start().await;
    let refusal = |error| match error {
        Error::Refused(refusal) => refusal,
        error => panic!("{error:?}"),
    };
    assert_eq!(refusal(nodes[1].open_stream(0).await.unwrap_err()), PublishError::OutOfTurn(0));
    let early = refusal(nodes[0].open_stream(9).await.unwrap_err());
    assert_eq!(early, PublishError::WrongTime { slot: 9, current: 0 });
    // A stream with no bytes leaves its slot free.
    drop(nodes[0].open_stream(0).await.unwrap());

    let withdrawn = StreamEnd::Abandoned { reason: Abandonment::Withdrawn };
    for (slot, end) in [(0, withdrawn), (1, withdrawn), (2, StreamEnd::Missing)] {
        advance(&nodes, slot).await;
        let (proposer, mut readers) = (&nodes[slot as usize], readers(&nodes, slot));
        let mut writer = proposer.open_stream(slot).await.unwrap();
        writer.write(b"a start").unwrap();
        assert_read(&mut readers, b"a start").await;
        let streamed = PublishError::Streamed(slot);
        assert_eq!(refusal(proposer.open_stream(slot).await.unwrap_err()), streamed);
        assert_eq!(refusal(proposer.publish(slot, "a start").await.unwrap_err()), streamed);
        match slot {
            0 => drop(writer),
            1 => {
                let too_large =
                    PublishError::TooLarge { bytes: MAX_BLOCK_BYTES + 7, max: MAX_BLOCK_BYTES };
                assert_eq!(
                    refusal(writer.write(&block(0, MAX_BLOCK_BYTES as usize)).unwrap_err()),
                    too_large
                );
                assert_eq!(refusal(writer.finish().await.unwrap_err()), too_large);
            }
            _ => {
                advance(&nodes, 5).await;
                let late = PublishError::WrongTime { slot, current: 5 };
                assert_eq!(refusal(writer.failed().await), late);
                assert_eq!(refusal(writer.finish().await.unwrap_err()), late);
            }
        }
        assert_end(&mut readers, end).await;
        assert!(proposer.publish(slot, "a start").await.is_err());
    }
}

#[tokio::test]
async fn a_restart_ends_its_own_stream_and_not_one_that_it_reads() {
    let cluster = Cluster::new(4);
    let mut nodes = cluster.start().await;
    let restart = async |nodes: &mut Vec<Node>, index: usize, slot| {
        nodes[index].shutdown().await;
        nodes[index] = cluster.builder(index).start().unwrap();
        advance(nodes, slot).await;
        ready(nodes).await;
    };
    let bytes = block(0, 1_500_000);
    let mut writer = nodes[0].open_stream(0).await.unwrap();
    writer.write(&bytes[..500_000]).unwrap();
    assert_read(&mut readers(&nodes, 0), &bytes[..500_000]).await;
    restart(&mut nodes, 3, 0).await;
    writer.write(&bytes[500_000..]).unwrap();
    assert_read(&mut readers(&nodes[..3], 0), &bytes).await;
    writer.finish().await.unwrap();
    let mut all = readers(&nodes, 0);
    assert_read(&mut all, &bytes).await;
    assert_end(&mut all, available(&bytes)).await;

    advance(&nodes, 1).await;
    let mut writer = nodes[1].open_stream(1).await.unwrap();
    writer.write(b"a start").unwrap();
    let mut others = readers(&nodes[2..], 1);
    assert_read(&mut others, b"a start").await;
    restart(&mut nodes, 1, 1).await;
    assert!(matches!(writer.write(b"more"), Err(Error::Stopped)));
    let is_refused = |error| matches!(error, Error::Guard(GuardError::MayHaveSigned(1)));
    assert!(is_refused(nodes[1].open_stream(1).await.unwrap_err()));
    assert!(is_refused(nodes[1].publish(1, "a start").await.unwrap_err()));
    advance(&nodes, 4).await;
    assert_end(&mut others, StreamEnd::Missing).await;
}

#[tokio::test]
async fn a_reader_that_is_two_slots_ahead_waits_for_a_stream_that_ends_one_slot_late() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let (bytes, mut ahead) = (block(0, 1000), readers(&nodes[3..], 0));
    let mut writer = nodes[0].open_stream(0).await.unwrap();
    writer.write(&bytes).unwrap();
    assert_read(&mut ahead, &bytes).await;
    advance(&nodes, 1).await;
    advance(&nodes[3..], 3).await;
    let early = tokio::time::timeout(std::time::Duration::from_secs(1), ahead[0].next()).await;
    assert!(early.is_err(), "{early:?}");
    writer.finish().await.unwrap();
    assert_end(&mut ahead, available(&bytes)).await;
}

#[tokio::test]
async fn a_leaver_and_its_follower_deny_no_block_of_the_next_set() {
    let cluster = Cluster::new(5);
    let builder = |index| cluster.builder_for(index, &cluster.validators[..4]);
    let start = |index| builder(index).followers([key(4).public()]).start().unwrap();
    let mut nodes = Vec::from_iter((0..4).map(start));
    nodes.push(
        builder(4).follow([Upstream { key: key(3).public(), address: None }]).start().unwrap(),
    );
    ready(&nodes).await;
    for node in &nodes {
        node.set_validators(Cluster::set(2, &cluster.validators[..3])).await.unwrap();
    }
    for slot in 2..8 {
        advance(&nodes, slot).await;
        ready(&nodes[..3]).await;
        let bytes = block(slot as u8, 1000);
        let mut publications = Vec::new();
        for node in &nodes[..3] {
            publications.extend(node.publish(slot, bytes.clone()).await);
        }
        publications.remove(0).dispersed(PATIENCE).await.unwrap();
        for node in [&nodes[3 + slot as usize % 2], &nodes[4]] {
            let header = crate::common::header_of(node, root_of(&bytes)).await;
            assert_eq!(header.map(|it| it.slot), Some(slot));
        }
    }
}

/// Publishes other bytes than it has streamed.
struct TwoFaced(hooks::Swarm, Bytes);

impl hooks::Engine for TwoFaced {
    fn handle(&mut self, now: hooks::Time, mut input: hooks::Input) {
        if let hooks::Input::Live(hooks::live::Input::Publish(_, block)) = &mut input {
            *block = swell_codec::encode(self.1.clone()).unwrap().into();
        }
        self.0.handle(now, input);
    }

    fn poll_transmit(&mut self, now: hooks::Time) -> Option<(swell_node::PeerId, hooks::Packet)> {
        self.0.poll_transmit(now)
    }

    fn poll_output(&mut self) -> Option<hooks::Output> {
        self.0.poll_output()
    }

    fn deadline(&self) -> hooks::Time {
        self.0.deadline()
    }

    fn swarm(&self) -> &hooks::Swarm {
        self.0.swarm()
    }
}

#[tokio::test]
async fn slices_that_are_not_of_the_signed_block_never_end_as_available() {
    let (cluster, streamed, signed) = (Cluster::new(3), block(0, 200_000), block(1, 200_000));
    let other = signed.clone();
    let liar = cluster.builder(0).wrap_engine(move |swarm| Box::new(TwoFaced(swarm, other)));
    let nodes = [liar, cluster.builder(1), cluster.builder(2)].map(|it| it.start().unwrap());
    ready(&nodes).await;
    let mut readers = readers(&nodes[1..], 0);
    let mut writer = nodes[0].open_stream(0).await.unwrap();
    writer.write(&streamed).unwrap();
    assert_read(&mut readers, &streamed).await;
    writer.finish().await.unwrap();
    assert_end(&mut readers, StreamEnd::Abandoned { reason: Abandonment::Contradicted }).await;
    assert_everywhere(&nodes[1..], root_of(&signed), &signed).await;
}

/// `generate.py` made these from `docs/commitment.md`, without the crates.
#[test]
fn slices_and_streamed_roots_match_the_golden_vectors() {
    use swell_protocol::{BlobHeader, ChainId, Content, Slice};
    use swell_recipe::slice::{Slices, end, pack};

    let vectors = include_str!("../../../codec/vectors/commitment.json");
    let vectors: serde_json::Value = serde_json::from_str(vectors).unwrap();
    let streams = vectors["streams"].as_array().unwrap();
    assert!(!streams.is_empty());
    for stream in streams {
        let (mut parts, mut block) = (Vec::new(), Vec::new());
        for slice in stream["slices"].as_array().unwrap() {
            let [offset, bytes] = ["offset", "length"].map(|it| slice[it].as_u64().unwrap() as u32);
            let part = Bytes::from_iter((offset..offset + bytes).map(|at| (at % 251) as u8));
            let blob = swell_codec::encode(pack(part.clone(), false)).unwrap().commitment();
            let content = Content::Slice(Slice { offset, bytes });
            let header = BlobHeader::sign(&ChainId::named("any"), &key(0), 0, blob, content);
            assert_eq!(slice["blob_root"], blob.root().to_string());
            assert_eq!(slice["name"], header.id().root.to_string());
            block.extend_from_slice(&part);
            parts.push((offset.into(), part));
        }
        assert_eq!(stream["end"], hex::encode(end(block.len() as u64)));
        let plain = swell_codec::encode(block.into()).unwrap().commitment();
        let joined = Slices::new(plain.layout(), parts).draft().finish(&plain, Default::default());
        assert_eq!(stream["root"], joined.unwrap().commitment().root().to_string());
    }
}
