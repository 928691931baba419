"""Scenarios for coded checkpoints: machines and racks that fail at each stage of one, and shares that are harmed."""
import collections
import contextlib
import os
import re
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path
from time import sleep

from edges import show_free_memory
from harness import Job, Trial, Unfit, now, send
from observations import Cure
from scenarios import FAULTS, hunt, scenario, storm

MIB = 1 << 20
BALLAST = 24 * MIB
# No clock and no poll, so that nothing is carried, and no message at all may be undone.
LARGE_RANKS = {"mix": "nNRWzy", "burst": 200, "print": 200, "files": 500, "nap": 300, "naps": 4, "look": 64, "ballast": BALLAST // MIB}
LAYOUTS = [(5, "--machines 5"), (6, "--machines 6"), (8, "--machines 4 --spares 3"), (6, "--machines 6 --spares 4")]
RACKS = [(9, "--machines 9 --racks 3"), (6, "--machines 6 --spares 3 --racks 3"), (8, "--machines 8 --spares 4 --racks 4")]
STAGES = ["partial", "checkpoint", "blank", None]  # a store's newest file as a share is written, awaits its commit or is superseded; or any moment


def freeze_at(job: Job, names: list[str], stage: str | None, seconds: float = 8) -> bool:
    """Stops these machines as soon as any store has a new file of that stage. `Job.kill` alone would take too long to find their processes."""
    if not stage:
        sleep(job.random.uniform(0, 2))
        return False
    (daemons, others), known, deadline = job.pids(names), set(job.store.glob(f"*/*.{stage}")), now() + seconds
    while not (is_reached := bool(set(job.store.glob(f"*/*.{stage}")) - known)) and now() < deadline:
        sleep(0.003)
    sleep(job.random.choice([0, 0, 0.05]) * job.random.random())
    send(daemons + others, signal.SIGSTOP)
    job.trial.counts[f"failures at a new .{stage} file"] += is_reached
    return is_reached


class Coded(Job):
    """A job whose ranks are large enough for shares."""

    def __init__(self, t: Trial, layouts: list[tuple[int, str]] = LAYOUTS, settings: str = "--checkpoint-every 2s", sick_disks: bool = False) -> None:
        ranks, layout = t.random.choice(layouts)
        super().__init__(t, ranks, f"{layout} --wait-for-machines 40s {settings}", LARGE_RANKS, sick_disks=sick_disks)
        self.context = f"[-n {ranks} {layout} {settings}] "

    def holdings(self, rank: int) -> dict[str, int]:
        """The bytes that each machine has of a rank's checkpoints."""
        sizes: dict[str, int] = collections.Counter()
        for path in self.files(rank):
            with contextlib.suppress(FileNotFoundError):
                sizes[path.parent.name] += path.stat().st_size
        return sizes

    def files(self, rank: int) -> list[Path]:
        return self.copies(rank) + [path for path in self.store.glob(f"*/rank-{rank}-*.unchanged") if path.parent.name not in self.dead]

    def has_shares(self, rank: int) -> bool:
        sizes = self.holdings(rank).values()
        return len(sizes) > self.k and max(sizes) < BALLAST < sum(sizes)

    def await_shares(self) -> None:
        self.settle(promises="P2 P6 P7 P14 P88")
        self.until(lambda _: any(map(self.has_shares, range(self.ranks))), "coded checkpoint", 60, "")
        self.trial.counts["looks that found shares"] += 1
        self.settle(promises="P2 P6 P7 P14 P88")

    def recover(self, *cures: Cure) -> None:
        """The machines stay away until every rank runs again, so that their shares are of no help."""
        self.settle(can_lose=0, promises="P2 P7 P9 P88")
        for cure in cures:
            cure()
        self.all_return()

    def end(self, promises: str = "") -> None:
        self.settle(promises="P2 P6 P7 P14 P88")
        self.finish(f"P9 P88 {promises}")


@scenario(60, random=True)
def shares_lose_machines(t: Trial) -> None:
    """k-1 machines die as shares are written, as they await their commit, as the old ones go, and at any moment."""
    job = Coded(t, [*LAYOUTS, (7, "--machines 7 --spares 1 -k 4")])
    for stage in t.random.sample(STAGES, len(STAGES)):
        job.await_shares()
        first = t.random.choice(job.up(busy=True))
        names = [first, *t.random.sample([name for name in job.up() if name != first], job.k - 2)]
        freeze_at(job, names, stage)
        job.recover(job.kill(*names, silently=t.random.random() < 0.3))
    job.end()


@scenario(60, random=True)
def shares_lose_racks(t: Trial) -> None:
    """A rack of k machines dies at each of those stages, as soon as the last one is back."""
    job = Coded(t, RACKS)
    for stage in t.random.sample(STAGES, len(STAGES)):
        job.await_shares()
        names = rack_of(job, t.random.choice(job.up(busy=True)))
        freeze_at(job, names, stage)
        job.recover(job.kill(*names, silently=t.random.random() < 0.3))
        sleep(2)  # as in `racks`: `can_lose` does not say when copies have reached the rack that returned
    job.end("P13")


@scenario(60, random=True)
def shares_fail_in_repair(t: Trial) -> None:
    """A machine dies. A holder of its rank's shares, or the successor's machine, dies while those are fetched or while new ones are written."""
    job = Coded(t, settings="--checkpoint-every 6s")
    for is_fetching in t.random.sample([True, False] * 2, 4):
        job.await_shares()
        first = job.host(rank := t.random.randrange(job.ranks))
        holders = [name for name in job.holdings(rank) if name != first]
        cure = job.kill(first)
        job.until(lambda _, rank=rank, first=first: job.host(rank) not in (first, None), f"verdict on {first}", 60)
        second = t.random.choice([*holders, job.host(rank)])
        if not is_fetching:
            freeze_at(job, [second], "partial")
        job.recover(cure, job.kill(second))
    job.end()


@scenario(50, random=True)
def shares_in_a_storm(t: Trial) -> None:
    """Every fault of the other storms, also with archives, encryption or k of 2."""
    job = Coded(t, [*LAYOUTS, (6, "--machines 3 --spares 2 -k 2")], f"--checkpoint-every 1s {t.random.choice(['', '--archive-every 5s', '--encrypt'])}")
    job.await_shares()
    storm(job, FAULTS, 30)
    job.end("P17")


@scenario(45, random=True)
def shares_in_little_memory(t: Trial) -> None:
    """Stores are on a real disk, and so little memory is free that captures overflow to them. Two machines die at each stage."""
    def stores_on_disk(job: Job) -> None:
        (job.home / "stores").mkdir(mode=0o700)
        subprocess.run(["mount", "--bind", job.home / "stores", job.store], check=True)
    show_free_memory(t)(500)
    job = Job(t, 5, "--machines 5 --spares 2 --wait-for-machines 40s --checkpoint-every 3s", {**LARGE_RANKS, "ballast": 48}, before=stores_on_disk)
    job.settle(checkpoints=2)
    for stage in t.random.sample(STAGES, len(STAGES)):
        names = t.random.sample(job.up(busy=True), 2)
        freeze_at(job, names, stage)
        cure = job.kill(*names)
        job.settle(promises="P2 P7 P88 P97")
        cure()
        job.all_return()
        job.settle(promises="P2 P7 P88 P97")
    job.finish("P88 P97")
    if "pass through the store" not in job.stderr:
        raise Unfit("no capture overflowed")


def overwrite(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"damaged!" * 1024)


def cut_short(path: Path) -> None:
    os.truncate(path, path.stat().st_size // 2)


def lasting_shares(job: Coded) -> int:
    """Brings on a checkpoint that no other will soon replace, and returns a rank that has only shares of it."""
    for _ in range(5):
        job.settle(promises="P2 P7 P14 P90")
        job.ask("archive", timeout=120)
        sleep(2)
        job.settle(promises="P2 P7 P14 P90")
        if ranks := list(filter(job.has_shares, range(job.ranks))):
            job.trial.counts["looks that found shares"] += 1
            return job.random.choice(ranks)
    raise Unfit(f"no rank has only shares: rank 0 has {job.holdings(0)}")


def harm_shares(job: Coded, rank: int, names: list[str], harm: Callable[[Path], None]) -> list[Path]:
    job.strike("harm a share", [])
    paths = [path for path in job.files(rank) if path.parent.name in names]
    job.trial.say(f"  {harm.__name__} {paths} of {job.holdings(rank)}")
    for path in paths:
        harm(path)
    return paths


LASTING = "--checkpoint-every 10m --rebalance-after never"


@scenario(70, random=True)
def shares_are_rebuilt(t: Trial) -> None:
    """Two shares of a rank are deleted, cut short or damaged. They are made again, and then its machine dies with another holder."""
    job = Coded(t, settings=LASTING)
    for harm, seconds in (Path.unlink, 2), (cut_short, 2), (overwrite, 15):  # two passes, after the one that was under way
        rank = lasting_shares(job)
        *harmed, other = t.random.sample([name for name in job.holdings(rank) if name != job.host(rank)], 3)
        known = len(job.events())
        paths = harm_shares(job, rank, harmed, harm)

        def reports(rank: int = rank, known: int = known) -> list[float]:
            return [e["unix_ms"] / 1000 for e in job.events()[known:] if re.search(rf"rank {rank}\b", e["message"]) and "store" in e["message"] + e["kind"]]
        job.until(lambda _: reports(), f"report of shares that were harmed by {harm.__name__}", seconds + 20, "P28 P90")
        took = reports()[0] - job.strikes[-1]["from"]
        t.expect("P28 P90", took < seconds + 1 + t.starved + t.stepped(), f"{job.context}shares that were harmed by {harm.__name__} were found after {took:.1f} s")
        job.until(lambda _, paths=paths: not any(map(Path.exists, paths)), "removal of the harmed shares", 40, "P28 P90")
        sleep(3)  # the second may be found later, and a deleted one does not show when
        job.settle(promises="P14 P28 P90")
        job.recover(job.kill(job.host(rank), other))
    job.end("P90")


@scenario(55, random=True)
def shares_harmed_unnoticed(t: Trial) -> None:
    """A share is harmed as its rank's machine dies, which must be survived. At last all but two are, and the job halts or is right."""
    job = Coded(t, settings=LASTING)
    for harm in Path.unlink, cut_short, overwrite:
        rank = lasting_shares(job)
        harm_shares(job, rank, [t.random.choice([name for name in job.holdings(rank) if name != job.host(rank)])], harm)
        job.recover(job.kill(job.host(rank)))
    rank = lasting_shares(job)
    harm_shares(job, rank, list(job.holdings(rank))[2:], overwrite)
    job.kill(job.host(rank))("empty")
    hunt(job, 5)
    job.finish("P5 P90", may_halt=True)


def rack_of(job: Job, name: str) -> list[str]:
    return [other for other in job.up() if job.racks[other] == job.racks[name]]


def share_on(job: Coded, rank: int, name: str) -> Path:
    return max((path for path in job.files(rank) if path.parent.name == name), key=lambda path: path.stat().st_size)


@scenario(70, random=True)
def stale_shares(t: Trial) -> None:
    """A share gets the sound bytes of an older checkpoint's, of its sibling or of another rank's, just as its rank's machine dies.
    At last that happens as a rack dies, which is too much, so the job halts or is right."""
    job = Coded(t, RACKS[:2], LASTING)
    for kind in "older", "sibling", "foreign", "rack":
        lasting_shares(job)
        older = {(rank, name): share_on(job, rank, name).read_bytes() for rank in range(job.ranks) for name in job.holdings(rank)}
        rank = lasting_shares(job)
        dying = rack_of(job, job.host(rank)) if kind == "rack" else [job.host(rank)]
        name, sibling = t.random.sample([name for name in job.holdings(rank) if name not in dying and (rank, name) in older], 2)
        other = (rank + 1) % job.ranks
        source = {"sibling": (rank, sibling), "foreign": (other, min(job.holdings(other)))}.get(kind)
        job.strike(f"swap a share: {kind}", [])
        share_on(job, rank, name).write_bytes(share_on(job, *source).read_bytes() if source else older[rank, name])
        if kind != "rack":
            job.recover(job.kill(*dying))
    job.kill(*dying)("empty")
    hunt(job, 5)
    job.finish("P5 P90", may_halt=True)


@scenario(70, random=True)
def slow_shares(t: Trial) -> None:
    """A holder's store hangs as shares are written or fetched, and two other machines die, or another rack. It answers again some seconds later."""
    for layouts in LAYOUTS, RACKS:
        job = Coded(t, layouts, sick_disks=True)
        for head_start in 0, t.random.uniform(2, 6):
            job.await_shares()
            first = job.host(rank := t.random.randrange(job.ranks))
            holders = [name for name in job.holdings(rank) if name != first]
            dying = rack_of(job, first) if layouts is RACKS else [first, t.random.choice(holders)]
            job.sick.add(slow := t.random.choice([name for name in holders if name not in dying]))
            mend = job.ail("hang", f"/store/{slow}/")
            sleep(head_start)
            cure = job.kill(*dying)
            sleep(t.random.uniform(1, 6))
            mend()
            job.recover(cure)
            sleep(2)  # as in `shares_lose_racks`
        job.end("P30")
        job.close()


@scenario(25, recovers=False)
def shares_take_their_room(t: Trial) -> None:
    """The stores hold as many shares and bytes as the table says. A rank is given 6 MiB beyond its ballast."""
    for layout, count, factor in ("--machines 5", 5, 5 / 3), ("--machines 9 --racks 3", 5, 5 / 3), ("--machines 9", 8, 4 / 3):
        job = Coded(t, [(int(layout.split()[1]), layout)], LASTING)
        sizes = job.holdings(lasting_shares(job))
        # A share that was late may also be on the machine that stood in.
        is_right = len(sizes) >= count and sum(sizes.values()) / len(sizes) * count <= factor * (BALLAST + 6 * MIB)
        is_spread = all(sum(job.racks[name] != rack for name in sizes) >= count - 2 for rack in job.racks.values())
        t.expect("P89", is_right and is_spread, f"{job.context}a rank's shares are {dict(sizes)}")
        job.finish()
        job.close()
