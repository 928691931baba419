"""What is built, and which tests there are. Every test is found by asking its suite, so none is registered here."""

import json
import os
import re
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

from . import counts
from .machine import CORES
from .task import REPOSITORY, Cost, Task

CARGO = os.environ.get("CARGO", "cargo")
TARGET = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")
# The guesses for tests that have not been measured.
UNIT, JOB, CASE, COMPUTER = Cost(1, 1), Cost(20, 2), Cost(60, 2), Cost(200, 2)
MPICH_PARTS = 32
E2E = "tests:e2e"
NEED_NAMESPACES = ["faults::", "ssh::", "doctor::", "whose_clocks_differ", "lost_machines_own_disk", "was_left_on_it",
                   "or_a_script_is_taken_back"]
# These two take longest, and the others give way to them.
RELEASE, TESTS = "release", "tests"


def build(name: str, *command: str | Path, **variables: str) -> Task:
    if name not in (RELEASE, TESTS):
        command, variables = ("nice", *command), {"CARGO_BUILD_JOBS": str(max(2, CORES // 4))} | variables
    return Task("build", name, command, Cost(0, 1.5), counts.of_build, variables=variables, is_build=True)


def lint(name: str, *command: str | Path) -> Task:
    task = build(name, *command)
    task.suite, task.count = "lint", counts.of_lint
    return task


class Plan:
    """The tests of `make test`."""

    def __init__(self, staged: Path) -> None:
        self.staged = staged

    def builds(self) -> Iterator[Task]:
        yield self.release()
        yield self.rust_build(TESTS, "--workspace")
        yield self.mpich_build()
        yield from self.old_releases()
        yield build("python", "scripts/install-python-packages", self.staged / "python")
        yield from self.lints()
        # Its own directory, because other flags would rebuild everything in the usual one.
        yield self.rust_build("loom", "-p", "regrow-shm", "--lib", "--target-dir", self.staged / "loom", RUSTFLAGS="--cfg loom")
        yield from self.emulator()

    def tests(self, unbuilt: set[str]) -> Iterator[Task]:
        if TESTS not in unbuilt:
            yield from self.rust_tests(TESTS)
            yield Task("documentation", "examples", [CARGO, "test", "--workspace", "--doc"], Cost(20, 2), counts.of_cargo)
        if "loom" not in unbuilt:
            yield from self.rust_tests("loom")
        if "mpich" not in unbuilt:
            for part in range(1, MPICH_PARTS + 1):
                share = f"{part}/{MPICH_PARTS}"
                yield Task("mpich", share, [*self.mpich(), "--jobs", "1", "--part", share], Cost(60, 2))
        yield Task("audit", "quick", ["audit/run", "--build", self.staged, "--quick"], Cost(100, 12))
        yield Task("packaging", "installs", ["tests/packaging"], CASE)
        yield from self.listed("emulated", "tests/emulated/run", COMPUTER)
        yield from self.listed("cases", "tests/cases/check", CASE)
        yield from self.listed("known-issues", "tests/known-issues", CASE)

    def release(self) -> Task:
        return build(RELEASE, "make", "all", f"BUILD={self.staged}")

    def lints(self) -> Iterator[Task]:
        # Its own directory, because cargo locks one while it compiles. One within the usual one could make that without its CACHEDIR.TAG.
        yield lint("clippy", CARGO, "clippy", "--workspace", "--all-targets", "--target-dir", self.staged / "clippy", "--", "-D", "warnings")
        yield lint("format", CARGO, "fmt", "--all", "--check")
        yield lint("python", "scripts/lint-python", self.staged)

    def old_releases(self) -> Iterator[Task]:
        for commit in sorted(set(re.findall(r'"([0-9a-f]{7,})"', (REPOSITORY / "tests/e2e/old_releases.rs").read_text()))):
            # Code 3 says that the history lacks it, for which its tests are skipped.
            yield build(commit, "sh", "-c", 'scripts/build-old-release "$@" || [ $? = 3 ]', "sh", self.staged, commit)

    def emulator(self) -> Iterator[Task]:
        if Path("/usr/bin/apt-get").exists():
            yield build("emulator", "tests/emulated/install", os.environ.get("REGROW_EMULATOR", self.staged / "emulator"))

    def mpich(self) -> list[str | Path]:
        return ["tests/mpich/run", "--build", self.staged, "--quick"]

    def mpich_build(self) -> Task:
        return build("mpich", *self.mpich(), "--only-build")

    def rust_build(self, name: str, *arguments: str | Path, **variables: str) -> Task:
        cargo = [CARGO, "test", "--no-run", "--message-format", "json-render-diagnostics", *arguments]
        return build(name, "sh", "-c", '"$@" >"$0"', self.staged / f"{name}.json", *cargo, **variables)

    def rust_tests(self, name: str) -> Iterator[Task]:
        """Each in a process of its own, started as cargo would."""
        variables = tomllib.loads((REPOSITORY / ".cargo/config.toml").read_text())["env"]
        variables = {key: os.environ.get(key, value) for key, value in variables.items()}
        has_namespaces = subprocess.run(["unshare", "--map-root-user", "--net", "--mount", "true"], check=False).returncode == 0
        for made in map(json.loads, (self.staged / f"{name}.json").read_text().splitlines()):
            if not (made.get("executable") and made["profile"]["test"]):
                continue
            package = Path(made["manifest_path"]).parent
            suite = f"{package.name}:{made['target']['name']}" if name == TESTS else name
            for test in re.findall(r"^(.*): test$", output_of(made["executable"], "--list", "--format", "terse"), re.MULTILINE):
                command = [made["executable"], "--exact", test, "--show-output"]
                if suite == E2E and not has_namespaces and any(part in test for part in NEED_NAMESPACES):
                    yield Task(suite, test, ["echo", "skipped: this machine allows no user namespaces\n0 passed, 0 failed, 1 skipped"], UNIT)
                else:
                    yield Task(suite, test, command, JOB if suite == E2E else UNIT, counts.of_rust_test, package,
                               variables | {"CARGO_MANIFEST_DIR": str(package)}, is_unit_test=suite != E2E)

    def names(self, command: str, *options: str) -> list[str]:
        return output_of(command, self.staged, "--list", *options).split()

    def listed(self, suite: str, command: str, cost: Cost) -> Iterator[Task]:
        return (Task(suite, name, [command, self.staged, name], cost) for name in self.names(command))


class QuickPlan(Plan):
    """The tests of `make check`."""

    def builds(self) -> Iterator[Task]:
        yield self.release()
        slow = [f"--exclude=regrow-{name}" for name in ("sim", "file-sim", "model-check", "fuzz-targets")]
        yield self.rust_build(TESTS, "--workspace", *slow, "--lib", "--bins", "--test=documents", "--test=e2e")
        yield from self.lints()

    def tests(self, unbuilt: set[str]) -> Iterator[Task]:
        if TESTS not in unbuilt:
            yield from (test for test in self.rust_tests(TESTS) if test.suite != E2E or "promises::" in test.name)


class LongPlan(Plan):
    """The tests of `make test-long`: the cases that `make test` leaves out."""

    def builds(self) -> Iterator[Task]:
        yield self.release()
        yield from self.old_releases()
        yield from self.emulator()

    def tests(self, unbuilt: set[str]) -> Iterator[Task]:
        for suite, command in ("emulated", "tests/emulated/run"), ("cases", "tests/cases/check"):
            names = sorted(set(self.names(command, "--long")) - set(self.names(command)))
            yield from (Task(suite, name, [command, self.staged, name], Cost(300, 3)) for name in names)


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True, check=True).stdout
