//! The API for other hosts and containers: TLS, the read-only token, and the Unix socket.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::process::Signal;
use swell_node::config::read_token;

use crate::common::{Network, Running, eventually};

const FULL: &str = "--token-file net/validator-0/token";
const READ_ONLY: &str = "--token-file net/validator-0/read-token";

/// Makes `NAME.crt` and `NAME.key` for `localhost`. Without further options it is self-signed.
fn certify(network: &Network, name: &str, options: &str) {
    let line = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN={name} \
         -addext subjectAltName=DNS:localhost -keyout {name}.key -out {name}.crt {options}"
    );
    openssl(network, &line);
}

fn openssl(network: &Network, line: &str) {
    let mut openssl = Command::new("openssl");
    let made = openssl.args(line.split_whitespace()).current_dir(network.path("")).output();
    assert!(made.expect("this test needs openssl").status.success());
}

fn run_line(network: &Network) -> String {
    format!(
        "run @0 --api-tls 0.0.0.0:{} --tls-cert-file tls.crt --tls-key-file tls.key \
         --api-socket api.sock --read-token-file net/validator-0/read-token",
        network.port + 9
    )
}

fn start(network: &Network) -> Running {
    let running =
        Running::logging_to(&network.path("log"), &mut network.command(&run_line(network)));
    network.succeeds("status --wait-ready 60 @0");
    running
}

/// One validator whose chain tells the slots, and the flag that leads to it over TLS.
fn alone() -> (Network, Running, String) {
    let network = Network::init(1, "--told-slots");
    certify(&network, "tls", "");
    let (running, https) =
        (start(&network), format!("--api https://localhost:{}", network.port + 9));
    (network, running, https)
}

#[test]
fn blocks_go_in_and_out_over_tls_and_the_unix_socket_and_a_reader_can_only_read() {
    let (network, _running, https) = alone();
    let ways = [format!("{https} --ca-file tls.crt"), "--api unix:api.sock".into()];
    for (slot, way) in ways.iter().enumerate() {
        let block = Vec::from_iter((0..5_000_000_usize).map(|at| (at % 251 + slot) as u8));
        fs::write(network.path("block"), &block).unwrap();
        assert_eq!(network.post(0, &format!("/v1/slots/{slot}"), ""), 204);
        network.fails(&format!("publish block {way} {READ_ONLY}"), "can only read");
        network.fails(&format!("drain --cancel {way} {READ_ONLY}"), "can only read");
        network.fails(
            &format!("status {way} --token-file net/validator-0/key"),
            "token is missing or wrong",
        );
        let root = network.succeeds(&format!("publish block {way} {FULL}"));
        for way in &ways {
            assert!(network.output(&format!("get {root} {way} {READ_ONLY}")).stdout == block);
        }
    }
}

#[test]
fn only_a_trusted_certificate_gets_the_token_and_a_sighup_renews_it() {
    let (network, running, https) = alone();
    network.fails(&format!("status {https} {FULL}"), "--ca-file");
    certify(&network, "authority", "");
    let by_authority = format!("status {https} --ca-file authority.crt {FULL}");
    network.fails(&by_authority, "--ca-file");
    network.fails(&format!("status {} {FULL}", https.replace("https", "http")), "https://");

    // A renewal that is half done leaves the old certificate in use.
    fs::rename(network.path("tls.crt"), network.path("old.crt")).unwrap();
    fs::copy(network.path("authority.crt"), network.path("tls.crt")).unwrap();
    running.signal(Signal::HUP);
    let logged = || fs::read_to_string(network.path("log")).unwrap();
    eventually("the complaint", || logged().contains("does not suit the certificate"));
    network.succeeds(&format!("status {https} --ca-file old.crt {FULL}"));

    let signed =
        "-CA authority.crt -CAkey authority.key -addext basicConstraints=critical,CA:FALSE";
    certify(&network, "tls", signed);
    running.signal(Signal::HUP);
    eventually("the renewal", || network.output(&by_authority).status.success());
    network.fails(&by_authority.replace("localhost", "127.0.0.1"), "a name that it has");
}

#[test]
fn the_unix_socket_outlives_a_crash_and_is_taken_from_nobody() {
    let (network, running, _) = alone();
    let second = format!("run @0 --api 127.0.0.1:{} --api-socket", network.port + 8);
    network.fails(&format!("{second} api.sock"), "`api_socket`");
    network.fails(&format!("{second} tls.crt"), "`api_socket`");
    network.succeeds(&format!("status --api unix:api.sock {FULL}"));
    drop(running);
    let running = start(&network);
    network.succeeds(&format!("status --api unix:api.sock {FULL}"));
    running.terminate();
    assert!(!network.path("api.sock").exists());
    let doctor = network.output("doctor @0 --api-socket absent/api.sock").stdout;
    assert!(String::from_utf8(doctor).unwrap().contains("no folder absent"));
    network.fails("run @0 --api-tls 0.0.0.0:1", "tls_cert_file");
    network.fails("run @0 --read-token-file net/validator-0/token", "same as the full");
}

#[test]
fn readers_and_silent_strangers_leave_the_chain_its_share() {
    let (network, _running, https) = alone();
    let open_events = |token: &str| {
        let token = read_token(&network.path("net/validator-0").join(token)).unwrap();
        let mut stream = UnixStream::connect(network.path("api.sock")).unwrap();
        write!(stream, "GET /v1/events HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
        let mut start = [0; 12];
        stream.read_exact(&mut start).unwrap();
        (String::from_utf8_lossy(&start[9..]).into_owned(), stream)
    };
    let readers = Vec::from_iter((0..65).map(|_| open_events("read-token")));
    assert_eq!([&readers[63].0, &readers[64].0, &open_events("token").0], ["200", "429", "200"]);

    let connect = |_| TcpStream::connect(("127.0.0.1", network.port + 9)).unwrap();
    let mut silent = Vec::from_iter((0..100).map(connect));
    silent[0].write_all(&[22, 3, 1, 2]).unwrap();
    network.succeeds(&format!("status {https} --ca-file tls.crt {FULL}"));
    eventually("the end of their handshakes", || network.status(0).counters.shed["idle"] == 100);
}

#[test]
fn a_renewed_key_is_taken_from_a_pipe() {
    let network = Network::init(1, "--told-slots");
    crate::sets::make_pipe(&network.path("tls.key"));
    let renew = || {
        certify(&network, "new", "");
        fs::copy(network.path("new.crt"), network.path("tls.crt")).unwrap();
        let (pipe, key) = (network.path("tls.key"), fs::read(network.path("new.key")).unwrap());
        std::thread::spawn(|| fs::write(pipe, key));
    };
    renew();
    let running = start(&network);
    renew();
    running.signal(Signal::HUP);
    let logged = || fs::read_to_string(network.path("log")).unwrap();
    eventually("the reload", || logged().contains("reloaded"));
    let port = network.port + 9;
    network.succeeds(&format!("status --api https://localhost:{port} --ca-file tls.crt {FULL}"));
}

#[test]
fn a_certificate_of_version_1_is_served_but_only_with_its_own_key() {
    let network = Network::init(1, "--told-slots");
    certify(&network, "tls", "");
    certify(&network, "own", "");
    // Up to OpenSSL 3.1, this writes version 1.
    openssl(&network, "req -new -key own.key -subj /CN=swell -out request");
    openssl(&network, "x509 -req -in request -signkey own.key -out tls.crt");
    network.fails(&run_line(&network), "does not suit the certificate");
    fs::rename(network.path("own.key"), network.path("tls.key")).unwrap();
    let _running = start(&network);
    let https = format!("--api https://localhost:{}", network.port + 9);
    network.succeeds(&format!("status {https} --ca-file tls.crt {FULL}"));
}

#[test]
fn a_key_on_p521_is_served_in_either_format() {
    let network = Network::init(1, "--told-slots");
    certify(&network, "tls", "-pkeyopt ec_paramgen_curve:P-521");
    certify(&network, "other", "-pkeyopt ec_paramgen_curve:P-521");
    let status = format!("status --api https://localhost:{} {FULL}", network.port + 9);
    for _ in ["PKCS 8", "SEC 1"] {
        let _running = start(&network);
        network.succeeds(&format!("{status} --ca-file tls.crt"));
        network.fails(&format!("{status} --ca-file other.crt"), "give --ca-file");
        openssl(&network, "ec -in tls.key -out tls.key");
    }
}

#[test]
#[should_panic(expected = "does not suit")]
fn known_issue_tls_key_on_ed448_is_taken() {
    let network = Network::empty();
    openssl(&network, "req -x509 -newkey ed448 -noenc -subj /CN=a -keyout a.key -out a.crt");
    swell_node::http::Tls::load(&network.path("a.crt"), &network.path("a.key")).unwrap();
}

#[test]
fn an_authority_on_p521_may_sign_with_any_hash() {
    let network = Network::init(1, "--told-slots");
    certify(&network, "ca", "-pkeyopt ec_paramgen_curve:P-521");
    let status = format!("status --api https://localhost:{} {FULL}", network.port + 9);
    for bits in [256, 384, 512] {
        let signer = format!("-CA ca.crt -CAkey ca.key -sha{bits}");
        certify(&network, "tls", &format!("{signer} -addext basicConstraints=CA:false"));
        let _running = start(&network);
        network.succeeds(&format!("{status} --ca-file ca.crt"));
    }
}
