"""A secret manager serves the TLS key at each open of a named pipe. No renewal is ever taken.

Promise: "SIGHUP takes in a renewed certificate" (docs/operating.md). The control's key is a file.

Cause: `read_secret` keeps a pipe's first secret for good, so `Tls::reload` pairs the new
certificate with the old key, and blames the key.
"""

import os
import ssl
import subprocess
import threading
import time

from tools import PORT, Cluster, conclude, reload

RENEW = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 9 -subj /CN=swell"
    " -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt"
)


def trial(has_trigger):
    with Cluster(1) as net:
        key, pipe, certificate = (net.folder / it for it in ("tls.key", "pipe", "tls.crt"))

        def serve():
            while True:
                with open(pipe, "w") as reader:
                    reader.write(key.read_text())
                time.sleep(0.3)

        subprocess.run(RENEW.split(), cwd=net.folder, check=True, capture_output=True)
        os.mkfifo(pipe, 0o600)
        threading.Thread(target=serve, daemon=True).start()
        files = ["--tls-cert-file", certificate, "--tls-key-file", pipe if has_trigger else key]
        net.start_all("--api-tls", f"127.0.0.1:{PORT + 500}", *files)
        subprocess.run(RENEW.split(), cwd=net.folder, check=True, capture_output=True)
        assert "reloaded the roster" in reload(net, 0)
        time.sleep(1)
        print(*(it for it in (net.homes[0] / "log").read_text().splitlines() if "ERROR" in it))
        return ssl.get_server_certificate(("127.0.0.1", PORT + 500)) == certificate.read_text()


conclude(trial)
