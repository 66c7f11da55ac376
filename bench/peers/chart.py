#!/usr/bin/env python3
"""Draws Swell's time beside the floor and its peers', from results.json.

    bench/peers/chart.py > docs/peers.svg

There is no background, and each colour is a middle tone, so it reads on a light page and a dark one.
"""

import json
import sys
from pathlib import Path

SYSTEMS = {
    "swell-ahead": "Swell, items sent ahead",
    "swell": "Swell",
    "commonware-sliced": "commonware, in slices",
    "libtorrent": "BitTorrent",
    "gossipsub-pieces": "gossipsub, in pieces",
    "commonware": "commonware, as shipped",
}
PANELS = {"brief": "2 MB at 10 Mbps", "full-blocks": "16 MB at 100 to 500 Mbps"}
OURS, THEIRS, INK, FLOOR = "#2f81f7", "#8b949e", "#737d89", "#d1651a"
LABELS_PX, PANEL_PX, BARS_PX, ROW_PX, TOP_PX = 170, 290, 205, 29, 50
# A longer bar is cut off, so that it does not squeeze the others.
LONGEST_S = 8


def text(x, y, words, fill=INK, **style):
    more = "".join(f' {name.replace("_", "-")}="{value}"' for name, value in style.items())
    return f'<text x="{x:.0f}" y="{y}" fill="{fill}"{more}>{words}</text>'


def width_px(seconds):
    return BARS_PX * min(seconds or LONGEST_S, LONGEST_S) / LONGEST_S


def bar(x, y, height, seconds, fill, opacity):
    """One that is cut off ends in a point."""
    point = 0 if seconds and seconds <= LONGEST_S else 6
    outline = f"M{x} {y}h{width_px(seconds):.1f}l{point} {height / 2} {-point} {height / 2}H{x}z"
    return f'<path d="{outline}" fill="{fill}" opacity="{opacity}"/>'


def figure(seconds):
    return "never" if seconds is None else f"{seconds:.{1 if seconds >= 10 else 2}f}"


def panel(x, title, calm, lossy):
    heading = f"{calm['swell']['nodes']} validators, {title}"
    yield text(x, 16, heading, font_weight=600)
    floor_s = calm["swell"]["floor_s"]
    floor_x, bottom = x + width_px(floor_s), TOP_PX + ROW_PX * len(SYSTEMS) - 6
    for row, system in enumerate(SYSTEMS):
        y, fill = TOP_PX + ROW_PX * row, OURS if system.startswith("swell") else THEIRS
        times = [rows[system]["p99_s"] for rows in [calm, lossy]]
        yield bar(x, y, 13, times[0], fill, 1)
        yield bar(x, y + 14, 6, times[1], fill, 0.5)
        end = max(floor_x, *(x + width_px(seconds) for seconds in times))
        words = f'<tspan font-weight="600">{figure(times[0])}</tspan> / {figure(times[1])}'
        yield text(end + 10, y + 14, words, OURS if fill == OURS else INK, font_size=12)
    line = f"M{floor_x:.1f} {TOP_PX - 8}V{bottom}"
    yield f'<path d="{line}" stroke="{FLOOR}" stroke-width="1.5" stroke-dasharray="3 2"/>'
    yield text(
        floor_x, TOP_PX - 13, f"floor {floor_s:.2f}", FLOOR, font_size=12, text_anchor="middle"
    )


def draw(results):
    width, height = LABELS_PX + PANEL_PX * len(PANELS) + 20, TOP_PX + ROW_PX * len(SYSTEMS) + 40
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
        f'viewBox="0 0 {width} {height}" font-family="Helvetica, Arial, sans-serif" font-size="13">'
    )
    yield "<title>The time to deliver a block, for Swell and its peers</title>"
    for row, (system, label) in enumerate(SYSTEMS.items()):
        fill = OURS if system.startswith("swell") else INK
        yield text(LABELS_PX - 10, TOP_PX + ROW_PX * row + 14, label, fill, text_anchor="end")
    for column, (links, title) in enumerate(PANELS.items()):
        x = LABELS_PX + (PANEL_PX + 10) * column
        yield from panel(x, title, results[links], results[f"{links}-loss"])
    notes = [
        "p99 in seconds, without loss / with 5%. Real processes on the same links, with the world's delays.",
        "The floor is the bare block on the slowest link. Sending ahead moves most bytes before the clock starts.",
    ]
    for line, note in enumerate(notes):
        yield text(LABELS_PX, height - 22 + 15 * line, note, font_size=11.5)
    yield "</svg>"


if __name__ == "__main__":
    path = Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).with_name("results.json")
    print("\n".join(draw(json.loads(path.read_text()))))
