//! Transfers that are slow, and keep moving, are not closed to make room for others.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use swell_node::http::Server;

use crate::common::{Cluster, MAX_BLOCK_BYTES, PATIENCE, block};

const BYTES: usize = MAX_BLOCK_BYTES as usize;
/// So many of the largest blocks fill the memory of one direction.
const ROOM: u8 = 11;
const STEPS: usize = 30;

fn begin(address: SocketAddr, request: &str, body_bytes: usize) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let headers = "Host: node\r\nAuthorization: Bearer a-token-for-tests\r\nConnection: close";
    let head = format!("{request} HTTP/1.1\r\n{headers}\r\nContent-Length: {body_bytes}\r\n\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    stream
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_supplies_that_fill_the_memory_all_end_though_more_keep_coming() {
    let cluster = Cluster::new(1);
    let node = cluster.start().await.remove(0);
    let server = Server::bind("127.0.0.1:0".parse().unwrap(), "a-token-for-tests").unwrap();
    let address = server.local_addr().unwrap();
    tokio::spawn(server.serve(node));
    let supply = move || {
        let open = |seed| (begin(address, "POST /v1/blocks", BYTES), block(seed, BYTES));
        let mut slow = Vec::from_iter((0..ROOM).map(open));
        for step in 0..STEPS {
            for (stream, bytes) in &mut slow {
                stream.write_all(bytes.chunks(BYTES / STEPS).nth(step).unwrap()).unwrap();
            }
            if step > STEPS / 2 {
                let (mut newcomer, bytes) = open(100);
                newcomer.write_all(&bytes).ok();
            }
            std::thread::sleep(Duration::from_millis(150));
        }
        for (mut stream, _) in slow {
            let mut answer = String::new();
            stream.read_to_string(&mut answer).unwrap();
            assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
        }
    };
    tokio::task::spawn_blocking(supply).await.unwrap();
}
