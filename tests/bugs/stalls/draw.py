"""Prints a scenario for `swell testnet` whose blocks are decoded early: draw.py SEED [upgrade]

Their sizes lie at the edges of the codec's shapes. Some are flawed, streamed or sent ahead.
"""

import random
import sys

CHUNK = 1408
FLAWS = ["one-bad-chunk", "bad-parity", "spliced", "false-length", "dirty-padding"]
seed, upgrades = int(sys.argv[1]), "upgrade" in sys.argv[2:]
draw = random.Random(seed)
count = draw.choice([5, 6, 7])
print(f"""seed = {seed}
warm_up_s = 4
tail_s = 14
[validators]
count = {count}
classes = [{{ mbps = [60, 300] }}]
[[followers]]
count = 1
classes = [{{ mbps = 150 }}]
upstreams = [{{ count = 2 }}]
[network]
regions = "{draw.choice(["world", "world", "none"])}"
jitter_ms = {draw.choice([0, 3])}
loss = {{ rate = {draw.choice([0, 0.01, 0.05])} }}
[node]
slot_s = 2
slots = "{draw.choice(["clock", "chain", "rounds"])}"
queries_per_s = 5
[expect]
deadline_s = 8
follower_deadline_s = 10
[blocks]
count = 24""")
for slot in range(24):
    k = draw.choice([711, 768, 896, 1024, 1280, 1489, 1536, 2048, 2560, 4096, 5120])
    k += draw.choice([-1, 0, 1, 1, draw.randrange(128)])
    size = k * CHUNK - draw.choice([0, 1, CHUNK - 1, draw.randrange(CHUNK)])
    print(f"[[blocks.list]]\nslot = {slot}\nsize_mb = {size / 1e6:.6f}")
    print(
        draw.choice(
            [
                *[""] * 5,
                *[f'proposer = 1\nconduct = {{ inconsistent = "{draw.choice(FLAWS)}" }}'] * 2,
                'content = "zeros"',
                "proposer = 1\nconduct = { equivocate = 2 }",
                "items = { ahead = true, over_s = 1.5, cut_off_ms = 800 }",
                "items = { public = 0.5, miss = 0.3, over_s = 1.5 }",
                "stream = { over_s = 0.5 }",
            ]
        )
    )
if upgrades:
    print('[[events]]\nat_s = 3\nstagger_s = 8\nfor_s = 0.5\ndo = "stop"')
else:
    print('[[events]]\nat_s = 0.3\nevery_s = 2\nfor_s = 0.2\ndo = "pause"\nwho = { list = [0] }')
