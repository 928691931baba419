"""Checks the files that programs/scribe.c left, and all that it read, against a model fed with the changes that lasted."""

import os
import zlib

SHARED_LOG, INPUTS = "shared.log", 100
DIRECTORY = "a directory"


def at_start():
    """A file is its bytes, and a link or a directory is a description."""
    inputs = {f"input.{number}": bytearray(b"input %d\n" % number * 300) for number in range(INPUTS)}
    return {"grid": bytearray(b"grid" * 16000), "baton": bytearray(b"baton"), "sent": DIRECTORY, **inputs}


def prepare(out):
    out.mkdir()
    for name, content in at_start().items():
        if content == DIRECTORY:
            (out / name).mkdir()
        else:
            (out / name).write_bytes(content)


def found_in(out):
    def content(path):
        return f"a link to {os.readlink(path)}" if path.is_symlink() else DIRECTORY if path.is_dir() else path.read_bytes()

    paths = [out / folder / name for folder, folders, names in os.walk(out) for name in folders + names]
    return {str(path.relative_to(out)): content(path) for path in paths}


class Model:
    def __init__(self):
        self.files, self.hidden = at_start(), set()

    def apply(self, rank, event):
        """Returns a complaint, if the event is a reading that does not fit or a call that failed."""
        step, what, name, *more = event.args
        token = f"{rank:04} {int(step):09} {int(event.before, 16):016x}\n".encode()
        if what == "failed":
            return f"rank {rank} could not use {name} in step {step} (call:errno is {more[0]})"
        if what == "read":
            at, most, digest = map(int, more)
            if zlib.adler32(self.files.get(name, b"")[at:at + most]) != digest:
                return f"rank {rank} read other bytes from {name} in step {step} than had been written there"
        elif what in ("put", "append"):
            file, length = self.files.setdefault(name, bytearray()), int(more[-1])
            at = int(more[0]) if what == "put" else len(file)
            file.extend(bytes(max(0, at - len(file))))
            file[at:at + length] = (token * (length // len(token) + 1))[:length]
        elif what == "truncate":
            self.files[name] = self.files[name][:int(more[0])].ljust(int(more[0]), b"\0")
        elif what == "rename":
            for old in [old for old in self.files if old == name or old.startswith(name + "/")]:
                self.files[more[0] + old[len(name):]] = self.files.pop(old)
        elif what == "remove":
            self.files.pop(name, None)
        elif what == "link":
            self.files[more[0]] = self.files[name]
        elif what == "hide":
            self.hidden.add(name)
        elif what == "create":
            self.files.setdefault(name, bytearray())
        elif what != "mode":
            self.files[name] = {"empty": bytearray(), "mkdir": DIRECTORY, "symlink": f"a link to {more[0]}"}[what]
        return None


def in_any_order_within_steps(log):
    lines = bytes(log).splitlines(keepends=True)
    return [line[5:14] for line in lines], sorted(lines)


def difference(expected, found):
    if isinstance(expected, str) or isinstance(found, str):
        return f"is {found if isinstance(found, str) else 'a file'}"
    at = len(os.path.commonprefix([bytes(expected), found]))
    return (f"has {len(found)} bytes for {len(expected)}, and from byte {at} has {found[at:at + 48]} "
            f"for {bytes(expected[at:at + 48])}")


def complaints(histories, files, accepted=()):
    """`histories` are those of a job that finished, and `files` is what `found_in` gave afterwards.

    The `accepted` names are those that a resume was told to leave wrong."""
    model = Model()
    changes = [(int(event.args[0]), rank, event) for rank, history in histories.items()
               for event in history.values() if event.kind == "file"]
    for _, rank, event in sorted(changes):
        if event.args[2] not in accepted and (complaint := model.apply(rank, event)):
            yield complaint
    expected = {name: content for name, content in model.files.items() if name not in model.hidden}
    for name in sorted((expected.keys() | files.keys()) - set(accepted)):
        if name not in files:
            yield f"{name} is missing"
        elif name not in expected:
            yield f"{name} should not be there"
        elif name == SHARED_LOG and in_any_order_within_steps(expected[name]) == in_any_order_within_steps(files[name]):
            continue
        elif expected[name] != files[name]:
            yield f"{name} {difference(expected[name], files[name])}"
