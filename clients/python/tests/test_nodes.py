"""The client against real nodes, of the program that SWELL names."""

import itertools
import json
import os
import random
import re
import ssl
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import swell_client
from swell_client import Refused, Swell
from swell_client._http import Transport

SWELL, PORT, WAIT_MS = os.environ["SWELL"], 27200, 60_000


class Nodes(unittest.TestCase):
    """Validator 0 is reached by its Unix socket, 1 on loopback, and the others over TLS."""

    def setUp(self):
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.run_line(SWELL, f"init --validators 4 --out . --port {PORT} --rounds-per-height 1")
        names = "-subj /CN=swell -addext subjectAltName=DNS:localhost"
        files = "-keyout tls.key -out tls.crt"
        self.run_line("openssl", f"req -x509 -newkey ed25519 -noenc {names} {files}")
        self.processes = [self.start(v) for v in range(4)]
        self.nodes = [self.client(v) for v in range(4)]
        for node in self.nodes:
            node.wait_ready()
        self.keys = [node.status()["key"] for node in self.nodes]

    def run_line(self, program, line):
        subprocess.run([program, *line.split()], cwd=self.dir, check=True, capture_output=True)

    def start(self, v):
        line = (
            f"run --config validator-{v}/config.toml --read-token-file validator-{v}/read-token "
            f"--api-socket {v}.sock --api-tls 127.0.0.1:{PORT + 4 + v} --log error "
            "--tls-cert-file tls.crt --tls-key-file tls.key"
        )
        process = self.enterContext(subprocess.Popen([SWELL, *line.split()], cwd=self.dir))
        self.addCleanup(process.kill)
        return process

    def client(self, v, token="token"):
        local = {0: f"unix:{self.dir}/0.sock", 1: f"127.0.0.1:{PORT + 1}"}
        api = local.get(v, f"https://localhost:{PORT + 4 + v}")
        ca_file = None if v in local else self.dir / "tls.crt"
        token_file = self.dir / f"validator-{v}" / token
        return self.enterContext(Swell(api, token_file, ca_file=ca_file, patience_s=60))

    def begin(self, slot, proposer):
        for node in self.nodes:
            node.advance_slot(slot)
            node.set_proposer(slot, self.keys[proposer])

    def assert_refused(self, word, call, *arguments):
        with self.assertRaises(Refused) as refusal:
            call(*arguments)
        self.assertEqual(refusal.exception.error, word)

    def typed(self, kind, answer):
        """Checks that an answer has each field that its type promises."""
        self.assertLessEqual(getattr(swell_client, kind).__required_keys__, set(answer))
        return answer

    def test_every_call_of_the_api(self):
        spy = mock.patch.object(Transport, "begin", autospec=True, side_effect=Transport.begin)
        requests = self.enterContext(spy)
        reader, proposer, block = self.nodes[0], self.nodes[2], random.Random(1).randbytes(2 << 20)
        reader.wait_alive()
        reader.wait_ready()
        reader.set_followers([], others=1)
        events = reader.events()
        self.begin(1, proposer=2)
        reader.known([block[:500]])
        proposer.ahead(1, [block[500:900], block[900:2000]])
        published = self.typed("Published", proposer.publish(1, block, timeout_ms=WAIT_MS))
        root, certificate = published["root"], self.typed("Certificate", published["certificate"])
        (self.dir / "published").write_text(json.dumps(published))
        self.run_line(SWELL, "verify certificate published --roster roster.toml")
        self.assertNotIn("certificate", proposer.publish(1, block, dispersed=False))
        for v in range(4):
            self.assertTrue(self.client(v, "read-token").get(root, WAIT_MS, slot=1) == block)
        self.assertEqual(reader.supply(block), root)
        self.assertEqual(reader.fetch(root, part=range(10, 40)), block[10:40])
        self.assertEqual(self.typed("Header", reader.header(root)), certificate["header"])
        listed = self.typed("SlotBlocks", reader.slot_blocks(1))["blocks"]
        self.assertEqual([self.typed("SlotBlock", it)["root"] for it in listed], [root])
        self.assertEqual(reader.header(root, slot=1), certificate["header"])
        self.assert_refused("missing", lambda: reader.header(root, slot=0))
        reader.set_proposer(3, self.keys[3])
        self.assertEqual([reader.slot_blocks(it)["unheard"] for it in (1, 3)], [[], [self.keys[3]]])
        short = reader.certificate(root, WAIT_MS, two_thirds=True, slot=1, proposer=self.keys[2])
        self.assertEqual(self.typed("Verified", proposer.verify_certificate(short))["root"], root)
        self.assert_refused("bad_certificate", reader.verify_certificate, short[:-48] + bytes(48))
        (self.dir / "short").write_bytes(short)
        self.run_line(SWELL, "verify certificate short --binary --two-thirds --roster roster.toml")
        index = self.typed("Custody", reader.custody(root))["chunks"][0]
        self.assertEqual(self.typed("Chunk", reader.chunk(root, index))["index"], index)
        self.assertEqual([len(reader.explain(root)), len(reader.explain_slot(1))], [1, 1])
        self.assertEqual(reader.timings(root, slot=1)["root"], root)
        self.assertIn("swell_ready", proposer.metrics())
        custody = next(event for event in events if event["type"] == "custody")
        self.assertEqual(self.typed("Receipt", custody["receipt"])["signer"], self.keys[0])

        self.begin(2, proposer=2)
        read = self.client(3, "read-token").read_stream(2)

        def parts():
            for part in (b"first", b"second"):
                yield part
                self.assertEqual(next(read), part)

        streamed = proposer.stream(2, parts(), timeout_ms=WAIT_MS)
        self.assertEqual(self.typed("StreamEnd", next(read))["root"], streamed["root"])
        read.close()
        start, *fed = (self.typed("FeedItem", item) for item in proposer.blocks())
        self.assertEqual(start["oldest_slot"], 0)
        self.assertTrue([item["bytes"] for item in fed] == [block, b"firstsecond"])
        self.assertEqual(list(proposer.blocks(after=fed[0]["cursor"]))[1:], fed[1:])
        self.assert_refused("cursor_unknown", lambda: reader.blocks(after=start["cursor"]))

        self.assertIsNone(reader.get("01" * 32, 0))
        self.assert_refused("missing", reader.evidence, root)
        self.assert_refused("out_of_turn", reader.publish, 1, block)
        self.assert_refused("read_only", self.client(3, "read-token").publish, 1, block)
        self.assert_refused("bad_request", reader.check_validator, {"key": "00" * 32, "stake": 1})
        with self.assertRaises(ssl.SSLCertVerificationError):
            Swell(proposer.api, token="not shown", patience_s=3600).status()

        self.assertEqual(self.typed("SigningStatus", reader.promote())["role"], "active")
        drains = [reader.drain(), reader.drain_status(), reader.cancel_drain()]
        draining = [self.typed("DrainStatus", drain)["draining"] for drain in drains]
        self.assertEqual(draining, [True, True, False])
        validators = [{"key": key, "stake": 1} for key in self.keys[:3]]
        self.assert_refused("bad_request", lambda: reader.advance_slot(5, epoch=6))
        reader.advance_slot(5, epoch=5)
        self.assertIn("set of slot 5 is in force", json.dumps(reader.status()))
        reader.set_validators({"first_slot": 5, "seed": "07" * 32, "validators": validators})
        reader.advance_slot(5)
        self.assertEqual([it["first_slot"] for it in reader.validator_sets()], [0, 5])
        self.assertEqual(self.typed("ValidatorSet", reader.validator_sets(5)[0])["seed"], "07" * 32)
        status = self.typed("Status", reader.status())
        self.assertEqual([status["epoch"], status["validators"]], [5, 3])
        self.assertEqual(self.typed("Block", status["blocks"][0])["root"], root)

        seen = [f"{it.args[2]} {it.args[3].split('?')[0]}" for it in requests.call_args_list]
        for path, methods in reader._ask("/openapi.json")["paths"].items():
            for method in methods:
                pattern = re.compile(method.upper() + " " + re.sub(r"\{\w+\}", r"\\w+", path))
                self.assertTrue(any(map(pattern.fullmatch, seen)), f"no call: {method} {path}")

    def test_gets_and_events_go_on_through_a_crash(self):
        reader = self.client(3, "read-token")
        events, heard = reader.follow(), []
        with ThreadPoolExecutor(8) as threads:
            gets = []
            for slot in range(1, 21):
                if slot == 10:
                    self.processes[3].kill()
                    self.processes[3].wait()
                    self.start(3)
                self.begin(slot, proposer=0)
                block = random.Random(slot).randbytes(300_000)
                root = self.nodes[0].publish(slot, block, dispersed=False)["root"]
                gets.append((threads.submit(reader.get, root, WAIT_MS), block))
                while not any(it["type"] == "available" and it["root"] == root for it in heard):
                    heard.append(next(events))
            self.assertTrue(all(get.result() == block for get, block in gets))
        events.close()

        runs = [list(run) for _, run in itertools.groupby(heard, lambda event: event["id"][:16])]
        self.assertEqual([it["type"] for it in heard].count("lagged"), 1)
        self.assertEqual([len(runs), runs[1][0]["type"]], [2, "lagged"])
        for first, run in zip([1, 0], runs, strict=True):
            numbers = [int(event["id"][17:]) for event in run]
            self.assertEqual(numbers, list(range(first, first + len(run))))
        self.assertEqual(next(reader.events(after=runs[1][1]["id"])), runs[1][2])
