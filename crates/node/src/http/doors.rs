//! Where connections come from: loopback, a Unix socket, or other hosts over TLS.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::FutureExt;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsAcceptor;

use super::lobby::Lobby;
use super::{BACKLOG, SEND_BUFFER_BYTES, Tls};
use crate::config::FileError;
use crate::start_error::StartError;

/// The kernel holds so much for a remote client, beyond what is in flight. Its own limit is megabytes, and writes
/// would then be too far apart to show that a slow client is reading.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 128 << 10;

/// Anybody can begin a TLS handshake, and with RSA one takes most of a millisecond of the API's thread.
/// So one is accepted in each such gap, after a burst of a second's worth.
const HANDSHAKE_GAP: Duration = Duration::from_micros(2500);
const HANDSHAKE_BURST: Duration = Duration::from_secs(1);

/// Another host can vanish without a word. The kernel asks for it after this much silence.
const KEEPALIVE: Duration = Duration::from_secs(30);

/// A connection's socket.
pub trait Stream: AsyncRead + AsyncWrite + AsFd + Unpin + Send {
    /// True if the client has closed its end, whether or not all that it sent has been read.
    fn has_hung_up(&self) -> bool;

    /// How many written bytes the client has not acknowledged, on systems that say.
    #[expect(unsafe_code, reason = "rustix lacks this request")]
    fn undelivered(&self) -> Option<usize> {
        let (fd, mut bytes) = (std::os::fd::AsRawFd::as_raw_fd(&self.as_fd()), 0 as libc::c_int);
        // SAFETY: the descriptor is open, and the kernel writes one `int`.
        let outcome = unsafe { libc::ioctl(fd, libc::TIOCOUTQ, &raw mut bytes) };
        (outcome == 0).then_some(bytes as usize)
    }

    /// Sets how many bytes must be there for the socket to count as readable. A failure changes nothing.
    #[expect(unsafe_code, reason = "socket2 lacks this option")]
    fn set_low_water(&self, bytes: usize) {
        let (fd, bytes) = (std::os::fd::AsRawFd::as_raw_fd(&self.as_fd()), bytes as libc::c_int);
        let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
        // SAFETY: the descriptor is open, and the kernel reads only the `length` bytes of `bytes`.
        unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) };
    }
}

macro_rules! streams {
    ($($socket:ty),*) => {$(
        impl Stream for $socket {
            fn has_hung_up(&self) -> bool {
                let readiness = self.ready(Interest::READABLE).now_or_never();
                readiness.is_some_and(|it| it.is_ok_and(|it| it.is_read_closed()))
            }
        }
    )*};
}
streams!(TcpStream, UnixStream);

pub enum Door {
    Loopback(Lobby),
    /// Monitors have no token by which a lobby could tell them apart.
    Monitor(TcpListener),
    Unix {
        listener: UnixListener,
        _name: SocketName,
    },
    Tls {
        listener: TcpListener,
        tls: Tls,
        next_at: Instant,
    },
}

impl Door {
    /// The next connection, and what answers its handshake if it needs one. Cancelling this loses nothing.
    pub async fn next(&mut self) -> io::Result<(Box<dyn Stream>, Option<TlsAcceptor>)> {
        let tcp = |stream: TcpStream| {
            stream.set_nodelay(true).ok();
            Box::new(stream)
        };
        Ok(match self {
            Self::Loopback(lobby) => (tcp(TcpStream::from_std(lobby.next().await)?), None),
            Self::Monitor(listener) => (tcp(listener.accept().await?.0), None),
            Self::Unix { listener, .. } => {
                let (stream, _) = listener.accept().await?;
                SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES).ok();
                (Box::new(stream), None)
            }
            Self::Tls { listener, tls, next_at } => {
                if Instant::now() + HANDSHAKE_BURST < *next_at {
                    sleep_until(*next_at - HANDSHAKE_BURST).await;
                }
                let (stream, _) = listener.accept().await?;
                *next_at = Instant::now().max(*next_at) + HANDSHAKE_GAP;
                let keepalive =
                    TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 6);
                SockRef::from(&stream).set_tcp_keepalive(&keepalive).ok();
                #[cfg(target_os = "linux")]
                SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES).ok();
                (tcp(stream), Some(tls.acceptor()))
            }
        })
    }
}

/// A listener that does not block. `setting` is the config's name for its address.
pub fn listen(
    address: SocketAddr,
    setting: &'static str,
) -> Result<std::net::TcpListener, StartError> {
    let refused = |cause| StartError::Bind { address, setting, cause };
    let listener = std::net::TcpListener::bind(address).map_err(refused)?;
    SockRef::from(&listener).listen(BACKLOG)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// A Unix socket's name, which is removed when this is dropped.
pub struct SocketName(PathBuf);

impl Drop for SocketName {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}

/// A listener that does not block, in place of any that a crash has left at `path`.
pub fn listen_unix(
    path: &Path,
) -> Result<(std::os::unix::net::UnixListener, SocketName), StartError> {
    let is_socket = path.symlink_metadata().is_ok_and(|it| it.file_type().is_socket());
    let connect = || std::os::unix::net::UnixStream::connect(path);
    if is_socket && connect().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused) {
        fs::remove_file(path).ok();
    }
    let listener = std::os::unix::net::UnixListener::bind(path).map_err(|cause| {
        let advice =
            "set `api_socket` to a short, unused path in a folder that this user can write to";
        FileError::new(path, format!("cannot listen there ({cause}); {advice}"))
    })?;
    let name = SocketName(path.into());
    // Any local user can reach loopback too. The token guards both, and the folder's mode can guard this.
    fs::set_permissions(path, Permissions::from_mode(0o666))?;
    listener.set_nonblocking(true)?;
    Ok((listener, name))
}
