//! The golden vectors. `vectors/generate.py` made them from `docs/commitment.md`, without this crate.

use bytes::Bytes;
use serde_json::{Value, json};
use swell_codec::{Evidence, Layout, encode};

fn vectors(kind: &str) -> Vec<Value> {
    let all: Value = serde_json::from_str(include_str!("../../vectors/commitment.json")).unwrap();
    let vectors = all[kind].as_array().unwrap().clone();
    assert!(!vectors.is_empty());
    vectors
}

fn describe(layout: Layout) -> Value {
    json!({
        "length": layout.block_bytes(),
        "k": layout.k(),
        "chunk_bytes": layout.chunk_bytes(),
        "group_size": layout.group_size(),
        "groups": layout.groups(),
        "proof_bytes": layout.proof_bytes(),
    })
}

#[test]
fn layouts() {
    for vector in vectors("layouts") {
        assert_eq!(describe(Layout::of(vector["length"].as_u64().unwrap()).unwrap()), vector);
    }
}

#[test]
fn blocks() {
    for vector in vectors("blocks") {
        let len = vector["length"].as_u64().unwrap();
        let encoded = encode(Bytes::from_iter((0..len).map(|i| (i % 251) as u8))).unwrap();
        let (commitment, layout) = (encoded.commitment(), encoded.commitment().layout());
        let ours = json!({
            "length": len,
            "root": commitment.root(),
            "tree": hex::encode(commitment.tree()),
            "last_chunk": hex::encode(encoded.chunk(layout.n() - 1).bytes()),
            "last_proof": hex::encode(encoded.proof(layout.groups() - 1).bytes()),
        });
        assert_eq!(ours, vector);
    }
}

#[test]
fn evidence() {
    for vector in vectors("evidence") {
        let file = hex::decode(vector["file"].as_str().unwrap()).unwrap();
        let evidence = Evidence::verify(file.clone()).unwrap();
        assert_eq!(json!(evidence.commitment().root()), vector["root"]);
        assert!(evidence.to_bytes() == file);
    }
}
