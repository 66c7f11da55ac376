"""An authority with a P-521 key issues the node's certificate with openssl's defaults, which sign
with SHA-256. The node serves it, and other clients accept it. `swell status --ca-file` with that
authority fails, and advises giving that authority.

Promise: docs/operating.md, "Any certificate in PEM will do", with its authority's in `--ca-file`.
Cause: `tls_provider` (node/src/http/tls/p521.rs) adds P-521 only with SHA-512.

In the control the authority signs with SHA-512.
"""

import subprocess

from common import steps


def trial(has_trigger):
    with steps.told(1, 100) as net:
        home = net.homes[0]
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-521 -noenc -days 9"
        for command in (
            f"{new} -subj /CN=ca -keyout ca.key -out ca.crt",
            f"{new} -subj /CN=swell -keyout tls.key -out tls.crt -CA ca.crt -CAkey ca.key"
            " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
            + ("" if has_trigger else " -sha512"),
            "openssl verify -CAfile ca.crt tls.crt",
        ):
            subprocess.run(command.split(), cwd=home, check=True, capture_output=True)
        tls = 'api_tls = "127.0.0.1:7443"\ntls_cert_file = "tls.crt"\ntls_key_file = "tls.key"\n'
        config = home / "config.toml"
        config.write_text(tls + config.read_text())
        net.start_all()
        files = ("--ca-file", home / "ca.crt", "--token-file", home / "token")
        code, said = steps.run("status", "--api", "https://127.0.0.1:7443", *files, check=False)
        print(said)
        return code == 0


steps.conclude(trial)
