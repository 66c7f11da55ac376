"""A node's certificate comes from an intermediate authority. Clients get the node's own
certificate, or that authority's.

`swell status` takes both files. The control gives the root's certificate in their place."""

import subprocess

from doors import TLS_PORT, Swell, openssl
from nodes import SWELL, Network, conclude


def trial(has_trigger):
    with Network(1, "--told-slots") as net:

        def make(name, issuer, *more):
            signer = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
            openssl(
                net.folder,
                "req",
                "-x509",
                "-newkey",
                "ec",
                "-pkeyopt",
                "ec_paramgen_curve:P-256",
                "-noenc",
                "-subj",
                f"/CN={name}",
                "-keyout",
                f"{name}.key",
                "-out",
                f"{name}.crt",
                *signer,
                *(word for it in more for word in ("-addext", it)),
            )

        make("root", None, "keyUsage=critical,keyCertSign")
        make("authority", "root", "keyUsage=critical,keyCertSign")
        make(
            "node", "authority", "subjectAltName=IP:127.0.0.1", "basicConstraints=critical,CA:FALSE"
        )
        with open(f"{net.folder}/chain.crt", "w") as chain:
            chain.write(
                open(f"{net.folder}/node.crt").read() + open(f"{net.folder}/authority.crt").read()
            )
        assert net.start(
            0,
            "--api-tls",
            f"127.0.0.1:{TLS_PORT}",
            "--tls-cert-file",
            f"{net.folder}/chain.crt",
            "--tls-key-file",
            f"{net.folder}/node.key",
        )
        api, token, is_kept = f"https://127.0.0.1:{TLS_PORT}", f"{net.homes[0]}/token", True
        for name in ("node", "authority", "chain") if has_trigger else ("root",):
            trusted = f"{net.folder}/{name}.crt"
            subprocess.run(
                [SWELL, "status", "--api", api, "--ca-file", trusted, "--token-file", token],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            try:
                Swell(api, token, ca_file=trusted).status()
                print(f"with {name}.crt, swell status and Python both connect")
            except OSError as error:
                print(f"with {name}.crt, swell status connects, and Python raises {error}")
                is_kept = False
        return is_kept


conclude(trial)
