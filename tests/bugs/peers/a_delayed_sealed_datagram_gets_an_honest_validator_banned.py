"""All four validators are honest. For four seconds the network holds back one in eight sealed
datagrams (those of the bypass) from validator 0 to validator 1. It loses the later ones, and then
delivers the held ones, unchanged and once each, minutes late. By then validator 0's 16-bit aliases
have gone round, so a piece is checked against another block, and validator 1 bans validator 0.
Everybody publishes a tiny block in every slot of 10 ms, only so that the aliases go round soon.
This takes three to five minutes. With --control the held datagrams are lost too. With --quic it
holds QUIC's datagrams instead, which does no harm."""

import http.client
import os
import socket
import subprocess
import sys
import threading
import time

from net import CONTROL, PORT, Net, main

HOLD = PORT + 100


def rule(text):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""table ip delay {{}}
        delete table ip delay
        table ip delay {{ chain out {{ type filter hook output priority 0;
            udp sport {PORT} udp dport {PORT + 1} {text}
            udp sport {HOLD} udp sport set {PORT}
        }}; }}""",
    )


def shows():
    hold = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    hold.bind(("127.0.0.1", HOLD))
    hold.setblocking(False)
    with Net(4, 10, init=["--proposers-per-slot", "all", "--retained-slots", "1000"]) as net:
        for v in range(4):
            net.start(v)
        net.ready(range(4))
        time.sleep(5)
        held, counts, began, is_over = [], [0] * 16, time.time(), False

        def chain(n):
            c = http.client.HTTPConnection("127.0.0.1", PORT + n % 4)
            token = {"Authorization": "Bearer " + open(f"{net.home[n % 4]}/token").read().strip()}
            slot = 0
            while not is_over:
                slot = max(slot + 4, net.slot() // 4 * 4 - 8 + n // 4)
                net.until(slot, 0)
                is_long = n == 0 and slot % 16 == 0 and sum(counts) < 1600
                c.request(
                    "POST", f"/v1/slots/{slot}/block", os.urandom(200_000 if is_long else 16), token
                )
                r = c.getresponse()
                r.read()
                counts[n] += r.status == 200

        rule(f"@th,64,2 {int('--quic' in sys.argv)} numgen inc mod 8 0 udp dport set {HOLD} accept")
        threads = [threading.Thread(target=chain, args=(n,), daemon=True) for n in range(16)]
        [it.start() for it in threads]
        while sum(counts) < 1600 and time.time() - began < 60:
            try:
                held.append(hold.recv(2000))
            except BlockingIOError:
                time.sleep(0.005)
        rule("@th,64,2 0 udp dport set 9 accept")
        print(len(held), "datagrams are held back")
        if len(held) < 20:
            raise RuntimeError("too few datagrams were held")
        while time.time() - began < 500 and sum(counts) < 66_100:
            time.sleep(0.02)
        if sum(counts) < 66_100:
            raise RuntimeError("too few blocks were published")
        print(
            f"after {time.time() - began:.0f} s and {sum(counts)} blocks, validator 1 has",
            net.metrics(1, "handshakes_total"),
            "and the bans are",
            [net.bans(v) for v in range(4)],
        )
        for datagram in held * (not CONTROL):
            hold.sendto(datagram, ("127.0.0.1", PORT + 1))
        time.sleep(3)
        is_over = True
        [it.join(10) for it in threads]
        subprocess.run(["nft", "delete", "table", "ip", "delay"])
        bans = [net.bans(v) for v in range(4)]
        print("3 s later the bans are", bans)
        return any(bans)


main(shows)
