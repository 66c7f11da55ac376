"""With `data_dir = "~/swell/$HOSTNAME"`, a node makes a folder named `$HOSTNAME` and runs on it.

Promise: in a path, "`~name` and `$VARIABLE`" are refused (docs/operating.md). The control spells
the home out.

Cause: `config::resolve` returns for `~/` before it comes to `has_variable`.
"""

import os
import re

from tools import SWELL, Cluster, conclude, wait


def trial(has_trigger):
    with Cluster(1) as net:
        os.environ["HOME"], config = str(net.folder), net.homes[0] / "config.toml"
        setting = f'data_dir = "{"~" if has_trigger else net.folder}/swell/$HOSTNAME"'
        text, count = re.subn(r"(?m)^data_dir = .*", setting, config.read_text())
        assert count == 1
        config.write_text(text)
        node = net.spawn(SWELL, "run", *net.config(0))
        assert wait(lambda: node.poll() is not None or net.is_ready(0), 20)
        return not (net.folder / "swell/$HOSTNAME").exists()


conclude(trial)
