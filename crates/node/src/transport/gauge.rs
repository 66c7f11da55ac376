//! Watches the socket's receive buffer, so that the protocol can limit its senders before it overflows.

use std::time::Duration;

use swell_protocol::Time;

use crate::Socket;

/// What the kernel charges for a full datagram that came by itself.
const CHARGED_BYTES: usize = 2304;
/// What it charges for each of several that it has merged.
const MERGED_BYTES: usize = 1500;
/// A read of fewer datagrams has emptied the buffer, and is not worth a system call.
pub const MIN_DATAGRAMS: usize = 32;
/// Senders get this long to act on one warning.
const WARNING_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct BufferGauge {
    quiet_until: Time,
}

impl BufferGauge {
    /// True if the buffer has just been half full, so that it should be read as soon as anything comes.
    pub fn is_tight(&self, now: Time) -> bool {
        now < self.quiet_until
    }

    /// How many packets the buffer holds, if it was over half full before so many `datagrams` were read.
    pub fn check(&mut self, now: Time, socket: &dyn Socket, datagrams: usize) -> Option<usize> {
        if datagrams < MIN_DATAGRAMS || now < self.quiet_until {
            return None;
        }
        let buffer = socket.buffer_use()?;
        (2 * (buffer.used_bytes + datagrams * MERGED_BYTES) > buffer.limit_bytes).then(|| {
            self.quiet_until = now + WARNING_GAP;
            buffer.limit_bytes / CHARGED_BYTES
        })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::UdpSocket;

    #[test]
    fn a_buffer_that_is_half_full_is_reported_and_not_again_at_once() {
        let socket = UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        // The kernel doubles this.
        socket2::SockRef::from(&socket.fd()).set_recv_buffer_size(50 * CHARGED_BYTES).unwrap();
        let mut gauge = BufferGauge::default();
        assert_eq!(gauge.check(Time::ZERO, &socket, MIN_DATAGRAMS), None);
        let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        (0..60).for_each(|_| _ = sender.send_to(&[0; 1400], socket.local_addr()).unwrap());
        let times = [Time::ZERO, Time::ZERO, Time::ZERO + WARNING_GAP];
        let warnings = times.map(|now| gauge.check(now, &socket, MIN_DATAGRAMS));
        assert_eq!(warnings, [Some(100), None, Some(100)]);
    }
}
