"""One host of a BitTorrent swarm on libtorrent, driven by harness.py.

Each block is a torrent of its own. The proposer hashes and seeds it before the clock starts, and
every host is handed the metainfo, and later the word to begin, for nothing. BitTorrent's
connections belong to a torrent. With `connect_ahead` the receivers make theirs before the clock
starts too, and are held in upload mode, in which they ask for nothing. With `stripes`,
piece priorities keep the seed's peers from all asking it for the same pieces.
"""

import hashlib
import json
import os
import select
import sys
import time
from pathlib import Path

import libtorrent as lt

PORT = 6881
# A lost SYN is sent again after 1 s and 3 s. A host that still lacks a neighbour does without.
CONNECT_WITHIN_S = 5
# A super-seed offers a new peer nothing for 10 s. That passes before the clock starts.
FIRST_OFFER_S = 12
TOP_PRIORITY, LOW_PRIORITY = 7, 1
# Nothing but the swarm under test, no encryption, and none of the limits meant for the internet.
FIXED = {
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "enable_ip_notifier": False,
    "dht_bootstrap_nodes": "",
    "out_enc_policy": int(lt.enc_policy.disabled),
    "in_enc_policy": int(lt.enc_policy.disabled),
    "connection_speed": 1000,
    "torrent_connect_boost": 255,
    "close_redundant_connections": False,
    "smooth_connects": False,
    "listen_queue_size": 200,
    "min_reconnect_time": 1,
    "max_failcount": 30,
    "aio_threads": 2,
    "alert_mask": int(lt.alert_category.status | lt.alert_category.error),
}


def report(what):
    print(json.dumps(what), flush=True)


def metainfo(source, piece_bytes):
    files = [lt.create_file_entry(source.name, source.stat().st_size)]
    torrent = lt.create_torrent(files, piece_bytes, lt.create_torrent.v1_only)
    lt.set_piece_hashes(torrent, str(source.parent))
    return lt.bencode(torrent.generate())


class Host:
    def __init__(self, index, addresses, neighbours, uplinks_bps, directory, settings):
        self.index, self.addresses, self.neighbours = index, addresses, neighbours
        self.directory = Path(directory)
        self.piece_bytes = settings.pop("piece_bytes")
        self.connect_ahead = settings.pop("connect_ahead")
        self.super_seeding = settings.pop("super_seeding")
        self.seed_peers = settings.pop("seed_peers")
        self.seed_peers_near = settings.pop("seed_peers_near")
        self.stripes = settings.pop("stripes")
        self.queues = settings["max_allowed_in_request_queue"], settings.pop("seed_queue")
        utp = settings.pop("transport") == "utp"
        # What is left goes to libtorrent as it stands.
        settings = (
            FIXED
            | {
                "listen_interfaces": f"{addresses[index]}:{PORT}",
                "enable_outgoing_utp": utp,
                "enable_outgoing_tcp": not utp,
                "upload_rate_limit": int(settings.pop("pace", 0) * uplinks_bps[index] / 8),
            }
            | settings
        )
        self.session = lt.session(settings, flags=0)
        # Peers on a private network would be exempt from unchoke slots and the rate limit.
        everyone = lt.ip_filter()
        everyone.add_rule("0.0.0.0", "255.255.255.255", 1 << lt.session.global_peer_class_id)
        self.session.set_peer_class_filter(everyone)
        self.torrent = None

    def connect(self):
        report("connected")

    def prepare(self, block, proposer, size_bytes, source, nearest):
        self.block, self.source, self.proposing = block, Path(source), proposer == self.index
        self.params = lt.load_torrent_buffer(metainfo(self.source, self.piece_bytes))
        self.params.flags &= ~(lt.torrent_flags.auto_managed | lt.torrent_flags.paused)
        self.params.flags |= lt.torrent_flags.no_verify_files
        self.session.apply_settings({"max_allowed_in_request_queue": self.queues[self.proposing]})
        if self.proposing:
            self.seed()
        else:
            by_index = sorted(nearest, key=lambda host: (host - proposer) % len(self.addresses))
            served = (nearest if self.seed_peers_near else by_index)[: self.seed_peers]
            self.prepare_to_receive(proposer, served)
        report("prepared")

    def seed(self):
        self.params.save_path = str(self.source.parent)
        self.params.flags |= lt.torrent_flags.seed_mode
        if self.super_seeding:
            self.params.flags |= lt.torrent_flags.super_seeding
        self.torrent = self.session.add_torrent(self.params)
        if self.super_seeding:
            time.sleep(FIRST_OFFER_S)

    def prepare_to_receive(self, proposer, served):
        serves_us = self.index in served
        if serves_us and self.stripes:
            pieces, stripe = range(self.params.ti.num_pieces()), served.index(self.index)
            is_ours = (piece % len(served) == stripe for piece in pieces)
            self.params.piece_priorities = [
                TOP_PRIORITY if ours else LOW_PRIORITY for ours in is_ours
            ]
        peers = [other for other in self.neighbours if other != proposer]
        dialled = [other for other in peers if other < self.index] + [proposer] * serves_us
        endpoints = [(self.addresses[other], PORT) for other in dialled]
        self.params.save_path, self.params.peers = str(self.directory), endpoints
        if not self.connect_ahead:
            return
        self.params.flags |= lt.torrent_flags.upload_mode
        self.torrent = self.session.add_torrent(self.params)
        deadline = time.monotonic() + CONNECT_WITHIN_S
        while self.torrent.status(0).num_peers < len(peers) + serves_us:
            if time.monotonic() > deadline:
                break
            time.sleep(0.2)
            for endpoint in endpoints:
                self.torrent.connect_peer(endpoint)

    def publish(self, block):
        if self.torrent:
            self.torrent.unset_flags(lt.torrent_flags.upload_mode)
        else:
            self.torrent = self.session.add_torrent(self.params)

    def close(self, block):
        self.session.remove_torrent(self.torrent)
        self.torrent, sha256 = None, None
        if (saved := self.directory / self.source.name).exists():
            sha256 = hashlib.sha256(saved.read_bytes()).hexdigest()
            saved.unlink()
        report({"closed": sha256})

    def read_alerts(self):
        for alert in self.session.pop_alerts():
            if isinstance(alert, lt.listen_succeeded_alert):
                if alert.socket_type == lt.socket_type_t.tcp:
                    report("listening")
            elif isinstance(alert, lt.torrent_finished_alert):
                if self.torrent and alert.handle == self.torrent and not self.proposing:
                    report({"have": self.block})
            elif isinstance(alert, lt.listen_failed_alert | lt.torrent_error_alert):
                sys.exit(alert.message())


def main():
    # Unbuffered, so that `select` sees every order that has not been read.
    orders = open(sys.stdin.fileno(), "rb", buffering=0)
    host = Host(**json.loads(orders.readline()))
    alerts, alerts_writer = os.pipe2(os.O_NONBLOCK)
    host.session.set_alert_fd(alerts_writer)
    while True:
        host.read_alerts()
        ready, _, _ = select.select([orders, alerts], [], [])
        if alerts in ready:
            os.read(alerts, 4096)
        if orders in ready:
            if not (line := orders.readline()):
                return
            order = json.loads(line)
            getattr(host, order.pop("do"))(**order)


if __name__ == "__main__":
    main()
