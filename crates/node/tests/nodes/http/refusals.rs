//! What a client learns when its request is not read to its end.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::Value;
use swell_node::{AnyCertificate, Certificate};

use super::{Api, TOKEN, serve};
use crate::common::{PATIENCE, block};

/// Sends the parts, each after some answer to the one before, and gives the last answer's head and body.
fn last_answer(api: Api, parts: &[&str]) -> (String, String) {
    let (mut stream, mut answers) = (TcpStream::connect(api.0).unwrap(), String::new());
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    for part in parts {
        stream.write_all(part.as_bytes()).unwrap();
        stream.peek(&mut [0]).unwrap();
    }
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    stream.read_to_string(&mut answers).unwrap();
    let (head, body) = answers.rsplit_once("HTTP/1.1 ").unwrap().1.split_once("\r\n\r\n").unwrap();
    (head.into(), body.into())
}

#[test]
fn a_head_that_cannot_be_read_is_refused_in_json() {
    let served = serve(1);
    let long = format!("GET /v1/status HTTP/1.1\r\nX: {}\r\n\r\n", "x".repeat(100_000));
    let (sound, spaced) = ("GET /healthz HTTP/1.1\r\n\r\n", "GET /a b HTTP/1.1\r\n\r\n");
    for (parts, status) in [(&[&*long][..], "431"), (&[spaced], "400"), (&[sound, spaced], "400")] {
        let (head, body) = last_answer(served.apis[0], parts);
        assert!(head.starts_with(status) && head.contains("application/json"), "{head}");
        assert!(head.contains(&format!("content-length: {}", body.len())), "{head}");
        assert_eq!(serde_json::from_str::<Value>(&body).unwrap()["error"], "bad_request");
    }
}

#[test]
fn a_refusal_that_leaves_the_body_unread_says_that_the_connection_ends() {
    let served = serve(1);
    let request = |path: &str, length: usize| {
        let head = format!("Authorization: Bearer {TOKEN}\r\nContent-Length: {length}");
        last_answer(served.apis[0], &[&format!("POST {path} HTTP/1.1\r\n{head}\r\n\r\nabc")]).0
    };
    let (unread, read) =
        (request("/v1/slots/900/stream", 1000), request("/v1/certificates/verify", 3));
    assert!(unread.starts_with("409") && unread.contains("connection: close"), "{unread}");
    assert!(read.starts_with("400") && !read.contains("connection: close"), "{read}");
}

/// A few bytes of a receipt can stand for 8 kB. The last one here cannot be decoded at all.
#[test]
fn more_receipts_than_the_set_has_validators_are_refused_before_they_are_decoded() {
    let served = serve(2);
    let api = served.apis[0];
    let path = "/v1/slots/0/block?wait=dispersed&timeout_ms=60000";
    let published = api.json("POST", path, &block(1, 1000));
    let mut crafted: Certificate =
        serde_json::from_value(published["certificate"].clone()).unwrap();
    crafted.receipts = vec![crafted.receipts[0].clone(); 3];
    let mut json = serde_json::to_value(&crafted).unwrap();
    json["receipts"][2]["chunks"] = "none".into();
    let binary = AnyCertificate::Receipts(crafted.into()).to_bytes();
    for (format, body) in
        [("json", json.to_string().as_bytes()), ("binary", &binary[..binary.len() - 1])]
    {
        let path = format!("/v1/certificates/verify?format={format}");
        assert_eq!(api.refusal("POST", &path, body), "422 bad_certificate");
    }
}

#[test]
fn a_success_that_leaves_the_body_unread_reaches_its_client_and_says_that_the_connection_ends() {
    let served = serve(1);
    let body = "x".repeat(20_000_000);
    let head = format!("Authorization: Bearer {TOKEN}\r\nContent-Length: {}", body.len());
    let request = format!("POST /v1/slots/1 HTTP/1.1\r\n{head}\r\n\r\n{body}");
    let (head, _) = last_answer(served.apis[0], &[&request]);
    assert!(head.starts_with("204") && head.contains("connection: close"), "{head}");
}
