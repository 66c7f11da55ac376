"""A key with one wrong digit, such that it is no point of Ed25519's curve, is given as a follower
and as an upstream. "Bytes that are no Ed25519 key" must be refused.

Control: the right key, which must be taken."""

import subprocess

from field import SWELL, Network, conclude

P = 2**255 - 19


def is_on_curve(key):
    y = int.from_bytes(bytes.fromhex(key), "little") % 2**255
    d = -121665 * pow(121666, -1, P)
    return pow((y * y - 1) * pow(d * y * y + 1, -1, P), (P - 1) // 2, P) <= 1


def trial(has_trigger):
    with Network(1) as net:

        def join(name, upstream):
            return subprocess.run(
                [SWELL, "join", "--out", f"{net.folder}/{name}", "--follow", upstream],
                capture_output=True,
                text=True,
            )

        key = join("first", net.keys[0]).stdout.strip()
        assert is_on_curve(key)
        if has_trigger:
            typos = (
                key[:at] + digit + key[at + 1 :] for at in range(8) for digit in "0123456789abcdef"
            )
            key = next(typo for typo in typos if not is_on_curve(typo))
        taken = {
            "join --follow": join("second", f"{key}@rpc.example.org:7400").returncode == 0,
            "run --followers": net.start(0, "--followers", key),
        }
        assert taken["run --followers"] or net.start(0)
        taken["POST /v1/followers"] = (
            net.call(0, "/v1/followers", {"followers": [key], "other_followers": 0})[0] == 204
        )
        print("taken by:", taken)
        return not any(taken.values()) if has_trigger else all(taken.values())


conclude(trial)
