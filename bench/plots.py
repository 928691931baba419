"""Draws the plots of journal/earlier-measurements.md, from the results.json in the directory that it is given, into that directory."""

import json
import sys
from pathlib import Path
from statistics import median

import matplotlib.pyplot as pyplot

from report import NAMES, WHOLE_RUNS, peer_of, size_name

# Okabe and Ito's colours, which those who are colour-blind can tell apart.
BLUE, SKY, ORANGE, GREEN, RED, GREY = "#0072b2", "#56b4e9", "#e69f00", "#009e73", "#d55e00", "#777777"
LINES = {"regrow": (BLUE, "o"), "regrow-off": (SKY, "s"), "openmpi": (ORANGE, "^"), "mpich": (GREEN, "v")}
STYLE = {"axes.spines.top": False, "axes.spines.right": False, "legend.frameon": False, "font.size": 9}
# With these the same results give the same file.
STYLE |= {"svg.hashsalt": "regrow", "svg.fonttype": "none"}


def times(parts):
    names = [name for name in WHOLE_RUNS if name in parts]
    titles = {"wall": "Time", "cpu": "CPU time", "p99": "Slowest 1% of steps"}
    figure, panels = pyplot.subplots(1, 3, figsize=(9, 3.2), sharey=True, layout="constrained")
    for panel, (key, title) in zip(panels, titles.items()):
        for row, name in enumerate(names):
            part = parts[name]
            ratios = [value / median(part[peer_of(part)][key]) for value in part["regrow"][key]]
            panel.barh(row, median(ratios), 0.6, color=SKY)
            panel.plot(ratios, [row] * len(ratios), "|", color="black")
            label = {"textcoords": "offset points", "va": "center", "bbox": {"color": "white", "pad": 0}}
            panel.annotate(f"{median(ratios):.2f}", (max(ratios), row), (4, 0), **label)
        panel.axvline(1, color=GREY, linestyle="--", linewidth=1)
        panel.set(title=title, xlabel="Regrow over the peer")
        panel.margins(x=0.18)
    panels[0].set_yticks(range(len(names)), names)
    panels[0].invert_yaxis()
    return figure


def stalls(parts):
    runs, others = parts["stall"]["regrow-silent"], parts["relaunch"]
    figure, (left, right) = pyplot.subplots(1, 2, figsize=(9, 3.4), sharey=True, layout="constrained")
    order = sorted(range(len(runs["stall"])), key=runs["original"].__getitem__)
    bottoms = [0] * len(order)
    for key, colour in {"detection": GREY, "restore": ORANGE, "replay": BLUE}.items():
        heights = [runs[key][n] for n in order]
        left.bar(range(len(order)), heights, bottom=bottoms, color=colour, label=key)
        bottoms = [bottom + height for bottom, height in zip(bottoms, heights)]
    left.set_xticks(range(len(order)), [f"{runs['original'][n]:.1f}" for n in order])
    left.axhline(12, color=RED, linestyle="--", linewidth=1, label="target")
    left.set(title="Regrow, at each silent machine", ylabel="stall, s", xlabel="work since the checkpoint, s")
    left.set_ylim(0, 1.2 * max(12, *bottoms))
    left.legend(ncols=4, loc="upper left")
    for name in NAMES.keys() & others.keys():
        colour, face = BLUE if "regrow" in name else ORANGE, None if "silent" in name else "white"
        points = sorted(zip(others[name]["original"], others[name]["stall"]))
        right.plot(*zip(*points), "o-" if "silent" in name else "o--", color=colour, markerfacecolor=face, label=NAMES[name])
    right.set(title="Against a relaunch", xlabel="work since the checkpoint, s", xlim=0)
    right.legend(*zip(*sorted(zip(*right.get_legend_handles_labels()), key=lambda entry: entry[1])), loc="upper left")
    return figure


def sizes(parts):
    part = parts["sizes"]
    lengths = part["setting"]["bytes"]
    figure, panels = pyplot.subplot_mosaic("abe;cdf", figsize=(9, 5), layout="constrained")
    contents = {
        "a": ("Latency between machines", "between", "us"),
        "b": ("Latency within a machine", "within", "us"),
        "c": ("Bandwidth between machines", "between", "MB/s"),
        "d": ("Bandwidth within a machine", "within", "MB/s"),
        "e": ("Allreduce on 20 ranks", "allreduce", "us"),
    }
    for place, (title, kind, unit) in contents.items():
        for name, (colour, marker) in LINES.items():
            values = [us if unit == "us" else length / us for length, us in zip(lengths, part[name][kind])]
            panels[place].loglog(lengths, values, color=colour, marker=marker, markersize=4, label=NAMES[name])
        panels[place].set(title=title, ylabel=unit)
        panels[place].set_xticks(lengths[::2], map(size_name, lengths[::2]))
        panels[place].set_xticks([], minor=True)
    panels["f"].axis("off")
    panels["f"].legend(*panels["a"].get_legend_handles_labels(), loc="center")
    return figure


def main(directory):
    parts = json.loads((directory / "results.json").read_text())
    pyplot.rcParams.update(STYLE)
    for plot in (times, stalls, sizes):
        path = directory / f"{plot.__name__}.svg"
        try:
            plot(parts).savefig(path, metadata={"Date": None})
        except KeyError as missing:
            path.unlink(missing_ok=True)
            print(f"{path.name} is not drawn: the results lack {missing}.", file=sys.stderr)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
