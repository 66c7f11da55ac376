//! The Simplex adapter's archive.

use bytes::Bytes;
use swell_simplex::Archive;
use tokio::task::JoinSet;

#[tokio::test]
async fn an_archive_that_is_opened_many_times_keeps_every_block() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Archive::open(folder.path().to_owned()).unwrap();
    let blocks = Vec::from_iter((0..64).map(|byte| {
        let block = Bytes::from(vec![byte; 100_000]);
        (swell_codec::encode(block.clone()).unwrap().commitment().root(), block)
    }));

    let mut writes = JoinSet::new();
    for (root, block) in blocks.clone() {
        let archive = open();
        writes.spawn(async move { archive.keep(root, block).await });
    }
    writes.join_all().await.into_iter().for_each(Result::unwrap);

    for (root, block) in blocks {
        assert!(open().get(root).await.unwrap() == Some(block), "{root} is lost");
    }
}
