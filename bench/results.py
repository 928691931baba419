"""The results file. It is short enough to be copied from a terminal, and has one line for each part and contender:

    named/regrow wall=21.3,21.1,21.9 cpu=512,507,520

A list has one value for each run, in their order. A part that appears again replaces the earlier one, and lines of any
other form are ignored.
"""

import re

LINE = re.compile(r"([\w-]+)/([\w-]+)((?: \w+=[-\w.,]+)+)")


def _short(value):
    """Four figures, or three decimals."""
    if isinstance(value, str):
        return value
    decimals = max(0, 4 - len(str(int(abs(value)))))
    return f"{value:.{decimals}f}".rstrip("0").rstrip(".") if decimals else f"{value:.0f}"


def lines(part, results):
    for name, figures in results.items():
        yield " ".join([f"{part}/{name}", *(f"{key}={','.join(map(_short, values))}" for key, values in figures.items())])


def _values(key, text):
    return [text] if key == "commit" else list(map(float, text.split(",")))


def parse(text):
    parts = {}
    for part, name, fields in (match.groups() for line in text.splitlines() if (match := LINE.fullmatch(line.strip()))):
        if name == "setting":
            parts[part] = {}
        figures = (field.split("=") for field in fields.split())
        parts.setdefault(part, {})[name] = {key: _values(key, text) for key, text in figures}
    return parts
