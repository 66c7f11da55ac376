//! Sending with the socket's own DSCP. `quinn-udp` gives every datagram a traffic class, which overrides that.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use quinn_udp::Transmit;

/// Marks all that this socket sends through [`send`].
pub(super) fn mark(socket: &socket2::Socket, is_ipv6: bool, dscp: u8) -> io::Result<()> {
    // The two lowest bits are for ECN. An IPv6 socket takes the first option for its IPv4 peers.
    let class = u32::from(dscp) << 2;
    socket.set_tos_v4(class)?;
    if is_ipv6 { socket.set_tclass_v6(class) } else { Ok(()) }
}

pub(super) fn send(socket: &socket2::Socket, transmit: &Transmit) -> io::Result<()> {
    let segment_bytes = transmit.segment_size.map(|bytes| bytes as u16);
    let (v4, v6);
    let source = match transmit.src_ip {
        Some(IpAddr::V4(ip)) => {
            let ipi_spec_dst = libc::in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
            v4 = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr: ipi_spec_dst };
            Some(ControlMessage::Ipv4PacketInfo(&v4))
        }
        Some(IpAddr::V6(ip)) => {
            let ipi6_addr = libc::in6_addr { s6_addr: ip.octets() };
            v6 = libc::in6_pktinfo { ipi6_ifindex: 0, ipi6_addr };
            Some(ControlMessage::Ipv6PacketInfo(&v6))
        }
        None => None,
    };
    let controls = segment_bytes.as_ref().map(ControlMessage::UdpGsoSegments).into_iter();
    let controls = Vec::from_iter(controls.chain(source));
    let (bytes, to) =
        (IoSlice::new(transmit.contents), SockaddrStorage::from(transmit.destination));
    sendmsg(socket.as_raw_fd(), &[bytes], &controls, MsgFlags::empty(), Some(&to))?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::IoSliceMut;
    use std::net::{Ipv4Addr, Ipv6Addr};
    use std::time::Instant;

    use nix::sys::socket::{ControlMessageOwned, recvmsg, setsockopt, sockopt};

    use super::*;
    use crate::socket::{Burst, Route, Socket, UdpSocket};

    #[test]
    fn every_datagram_of_a_burst_has_the_mark_also_from_a_clone_and_from_a_dual_stack_socket() {
        let receiver = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        setsockopt(&receiver, sockopt::IpRecvTos, &true).unwrap();
        let remote = receiver.local_addr().unwrap();
        let route = Route { remote, local_ip: Some(remote.ip()) };
        let any = [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()];
        for socket in any.into_iter().flat_map(|ip| UdpSocket::bind((ip, 0).into())) {
            let mut clone = socket.with_dscp(34).unwrap().try_clone().unwrap();
            clone
                .send(Instant::now(), Burst { route, bytes: &[7; 200], segment_bytes: 100 })
                .unwrap();
            for _ in 0..2 {
                let (mut bytes, mut space) = ([0; 200], nix::cmsg_space!(u8));
                let (fd, slices) = (receiver.as_raw_fd(), &mut [IoSliceMut::new(&mut bytes)]);
                let got = recvmsg::<()>(fd, slices, Some(&mut space), MsgFlags::empty()).unwrap();
                let class = got.cmsgs().unwrap().next();
                assert_eq!((got.bytes, class), (100, Some(ControlMessageOwned::Ipv4Tos(34 << 2))));
            }
        }
    }
}
