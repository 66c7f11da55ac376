//! Makes connections to one member of etcd: the look-up of its name, TCP and TLS.
//!
//! A look-up can take longer than a call may, as when the first name server is down. So it runs as a task of its own, and
//! its result serves the following connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

/// A connection waits this long for a name's present addresses, before it uses the last that are known.
const LOOKUP_GRACE: Duration = Duration::from_millis(50);

/// Each further address of a name is tried this long after the one before.
const STAGGER: Duration = Duration::from_millis(100);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub struct Dialler {
    /// `HOST:PORT`.
    name: String,
    tls: Option<TlsConnector>,
    /// The last addresses that were found, or why none ever was.
    found: watch::Sender<Option<Result<Vec<SocketAddr>, String>>>,
    is_looking_up: AtomicBool,
    /// Each connection begins with the next address, since a name may stand for several members.
    dials: AtomicUsize,
}

impl Dialler {
    pub fn new(name: String, tls: Option<TlsConnector>) -> Self {
        let (found, is_looking_up, dials) = Default::default();
        Self { name, tls, found, is_looking_up, dials }
    }

    /// How many connections it has begun.
    pub fn dials(&self) -> usize {
        self.dials.load(Relaxed)
    }

    /// The name's addresses. It waits for the look-up only while none is known.
    pub async fn addresses(self: &Arc<Self>) -> io::Result<Vec<SocketAddr>> {
        let mut found = self.found.subscribe();
        if !self.is_looking_up.swap(true, Relaxed) {
            tokio::spawn(self.clone().look_up());
        }
        if matches!(*found.borrow(), Some(Ok(_))) {
            timeout(LOOKUP_GRACE, found.changed()).await.ok();
        } else {
            found.changed().await.ok();
        }
        found.borrow().clone().unwrap_or(Ok(Vec::new())).map_err(io::Error::other)
    }

    async fn look_up(self: Arc<Self>) {
        let outcome = lookup_host(&self.name).await.map(Vec::from_iter);
        self.found.send_modify(|found| {
            if outcome.is_ok() || !matches!(found, Some(Ok(_))) {
                *found = Some(outcome.map_err(|error| error.to_string()));
            }
        });
        self.is_looking_up.store(false, Relaxed);
    }

    pub async fn connect(self: Arc<Self>) -> io::Result<Box<dyn Stream>> {
        let mut addresses = self.addresses().await?;
        let first = self.dials.fetch_add(1, Relaxed).checked_rem(addresses.len());
        addresses.rotate_left(first.ok_or_else(|| io::Error::other("the name has no address"))?);
        let attempts = (0..).zip(addresses).map(|(nth, address)| {
            Box::pin(async move {
                sleep(STAGGER * nth).await;
                TcpStream::connect(address).await
            })
        });
        let (tcp, _) = select_ok(attempts).await?;
        tcp.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(tcp)) };
        let host = self.name.rsplit_once(':').map_or("", |it| it.0).trim_matches(['[', ']']);
        let host = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(tls.connect(host, tcp).await?))
    }
}
