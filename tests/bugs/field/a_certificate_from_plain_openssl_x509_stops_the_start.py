""" "Any certificate in PEM will do." These are what `openssl x509 -req -signkey` writes up to
OpenSSL 3.1 (X.509 version 1), and one on the curve P-521. The node must serve them, or else
docs/operating.md must not promise that.

Control: the documented command. Needs openssl."""

import subprocess

from field import PORT, Network, conclude

NEW = (
    "openssl req -x509 -noenc -days 30 -subj /CN=swell -keyout tls.key -out tls.crt -newkey ec"
    " -pkeyopt ec_paramgen_curve:"
)
PLAIN = (
    "openssl genrsa -out tls.key 2048; openssl req -new -key tls.key -subj /CN=swell | openssl x509"
    " -req -signkey tls.key -days 30 -out tls.crt"
)


def trial(has_trigger):
    is_promised, kept = "Any certificate in PEM will do" in open("docs/operating.md").read(), True
    for command in [PLAIN, NEW + "P-521"] if has_trigger else [NEW + "P-256"]:
        with Network(1) as net:
            subprocess.run(
                ["sh", "-ec", command + "; chmod 600 tls.key"],
                cwd=net.folder,
                check=True,
                capture_output=True,
            )
            address, certificate = f"127.0.0.1:{PORT + 100}", f"{net.folder}/tls.crt"
            if net.start(
                0,
                "--api-tls",
                address,
                "--tls-cert-file",
                certificate,
                "--tls-key-file",
                f"{net.folder}/tls.key",
            ):
                kept &= (
                    net.cli(
                        0, "status", "--api", f"https://{address}", "--ca-file", certificate
                    ).returncode
                    == 0
                )
            else:
                print(net.log(0).replace(net.folder, "").strip())
                kept &= not is_promised
    return kept


conclude(trial)
