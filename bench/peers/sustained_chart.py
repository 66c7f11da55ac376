#!/usr/bin/env python3
"""Draws p99 against load, for each kind of traffic and loss, from the runs that sustained.py has recorded.

bench/peers/sustained_chart.py [RESULTS] > docs/load.svg
"""

# chart.py has no annotations.
# mypy: allow-untyped-calls

import math
import sys
from collections.abc import Iterator
from pathlib import Path

from chart import INK, OURS, text
from sustained_results import LABELS, RECORDED, Curves, best, is_disturbed, p99_s, panels, read_rows
from sustained_run import SLOT_S, Json

# Middle tones, which read on a light page and a dark one.
PALETTE = [OURS, "#d1651a", "#8b949e", "#2da44e", "#a371f7", "#bf8700"]
COLOURS = dict(zip(LABELS, PALETTE, strict=True))
PANEL_PX, PLOT_PX, LEFT_PX, TOP_PX, LEGEND_PX = (390, 270), (320, 200), 50, 28, 46
# The axis of time is logarithmic. A time beyond either end is drawn at that end.
TICKS_S = [0.1, 0.2, 0.5, 1, 2, 5, 10]


def x_px(load_percent: float) -> float:
    return LEFT_PX + PLOT_PX[0] * load_percent / 100


def y_px(seconds: float) -> float:
    least, most = TICKS_S[0], TICKS_S[-1]
    height = math.log(min(max(seconds, least), most) / least, most / least)
    return round(TOP_PX + PLOT_PX[1] * (1 - height), 1)


def axes(title: str) -> Iterator[str]:
    yield text(LEFT_PX, 14, title, font_weight=600)
    for seconds in TICKS_S:
        y, label = y_px(seconds), f"{'≥ ' * (seconds == TICKS_S[-1])}{seconds} s"
        yield f'<path d="M{LEFT_PX} {y}h{PLOT_PX[0]}" stroke="{INK}" opacity="0.25"/>'
        yield text(LEFT_PX - 6, y + 4, label, font_size=11, text_anchor="end")
    for load in range(0, 101, 20):
        yield text(x_px(load), y_px(0) + 16, f"{load}%", font_size=11, text_anchor="middle")


def lines(curves: Curves) -> Iterator[str]:
    # Swell's line is drawn last, so that it lies on top.
    for system, curve in reversed(curves.items()):
        stroke = f'stroke="{COLOURS[system]}" stroke-width="{3 if system == "swell" else 1.6}"'
        points = [(x_px(load), y_px(p99_s(row)), row) for load, row in curve.items()]
        path = " ".join(f"{x},{y}" for x, y, _ in points)
        yield f'<polyline points="{path}" fill="none" {stroke}/>'
        for x, y, row in points:
            fill = "none" if is_disturbed(row) else COLOURS[system]
            yield f'<circle cx="{x}" cy="{y}" r="3.5" fill="{fill}" {stroke}/>'


def notes(rows: list[Json]) -> Iterator[str]:
    network = rows[0]["network"]
    mbps = network["slowest_mbps"]
    yield "p99 time to deliver a block, against load: block bytes as a share of the slowest link."
    yield "Each peer has its best settings at each load. Swell has its defaults."
    yield "Turbine runs without its repair protocol, so it may miss 5% of deliveries."
    yield (
        f"{network['hosts']} real processes on {mbps:g} to {5 * mbps:g} Mbps"
        f" with the world's delays, in slots of {SLOT_S} s for {network['slots'] * SLOT_S:g} s."
    )
    if any(map(is_disturbed, rows)):
        yield "A hollow point may be too slow, since the machine was busy."


def draw(rows: list[Json]) -> Iterator[str]:
    groups, captions = list(panels(rows)), list(notes(rows))
    bottom = LEGEND_PX + PANEL_PX[1] * math.ceil(len(groups) / 2)
    width, height = 2 * PANEL_PX[0], bottom + 15 * len(captions)
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
        f'viewBox="0 0 {width} {height}" font-family="Helvetica, Arial, sans-serif" font-size="13">'
    )
    yield "<title>The time to deliver a block under load, for Swell and its peers</title>"
    for at, system in enumerate(best(rows)):
        x, y = LEFT_PX + 240 * (at % 3), 14 + 17 * (at // 3)
        yield text(x, y, f"● {LABELS[system]}", COLOURS[system])
    for at, (title, runs) in enumerate(groups):
        x, y = PANEL_PX[0] * (at % 2), LEGEND_PX + PANEL_PX[1] * (at // 2)
        yield f'<g transform="translate({x} {y})">'
        yield from axes(title)
        yield from lines(best(runs))
        yield "</g>"
    for line, note in enumerate(captions):
        yield text(LEFT_PX, bottom + 8 + 15 * line, note, font_size=11.5)
    yield "</svg>"


if __name__ == "__main__":
    results = Path(sys.argv[1]) if sys.argv[1:] else RECORDED
    if not results.exists() or not (recorded := read_rows(results)):
        sys.exit(f"{results} has no runs; record some with `bench/peers/run sustained`")
    print("\n".join(draw(recorded)))
