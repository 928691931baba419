"""What one machine of bench/scale measures of itself: its link, and each second what its cores, network and disk have done."""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median
from typing import Any, Self
from urllib.request import ProxyHandler, build_opener

import processes
from kit import ECHO

EVERY, READINGS_A_SEARCH = 0.5, 6
TICKS = os.sysconf("SC_CLK_TCK")
ROUND_TRIPS, BULK_SECONDS = 200, 1.5
METRICS = {
    'regrow_sent_bytes_total{kind="checkpoints"}': "deposited",
    'regrow_sent_bytes_total{kind="payloads"}': "payloads",
    'regrow_rank_wait_seconds_total{cause="checkpoints"}': "paused",
    'regrow_rank_wait_seconds_total{cause="receipts"}': "held",
    'regrow_rank_wait_seconds_total{cause="log"}': "log_full",
    "regrow_checkpoint_age_seconds": "checkpoint_age",
    "regrow_log_bytes": "log",
}


def measure_link(addresses: list[str], address: str, port: int, meet: Callable[[], Any]) -> dict[str, float]:
    """The round trip to the next machine, and then the bytes a second from the one before, while all machines do the same."""
    link = {}

    def serve(server: socket.socket) -> None:
        with server.accept()[0] as peer:
            for _ in range(ROUND_TRIPS):
                peer.sendall(peer.recv(1))
            began, received = time.monotonic(), 0
            while some := peer.recv(1 << 20):
                received += len(some)
            link["bytes_a_second"] = received / (time.monotonic() - began)

    with socket.create_server((address, port + ECHO)) as server:
        serving = threading.Thread(target=serve, args=[server])
        serving.start()
        meet()
        with socket.create_connection((addresses[(addresses.index(address) + 1) % len(addresses)], port + ECHO)) as peer:
            trips = []
            for _ in range(ROUND_TRIPS):
                began = time.monotonic()
                peer.sendall(b".")
                peer.recv(1)
                trips.append(time.monotonic() - began)
            link["round_trip"], until = median(trips), time.monotonic() + BULK_SECONDS
            while time.monotonic() < until:
                peer.sendall(bytes(1 << 20))
        serving.join()
    return link


class Gauges:
    """Counters that only grow, read until the `with` block ends. Those of the processes are in seconds of a core."""

    def __init__(self, address: str, metrics_port: int, program: str) -> None:
        self.url, self.program = f"http://{address}:{metrics_port}/metrics", program
        self.readings: list[dict[str, float]] = []
        self.pids: list[int] = []
        self.spent: dict[tuple[int, str], float] = {}
        self.has_ended, self.thread = threading.Event(), threading.Thread(target=self.watch)

    def __enter__(self) -> Self:
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.has_ended.set()
        self.thread.join()

    def watch(self) -> None:
        # All machines read at the same moments, since a coupled job pays for each moment at which any is disturbed.
        while not self.has_ended.wait(EVERY - time.time() % EVERY):
            if len(self.readings) % READINGS_A_SEARCH == 0:
                self.pids = processes.descendants()
            self.readings.append({"time": time.time(), **of_kernel(), **self.of_processes(), **self.of_daemon()})

    def of_processes(self) -> dict[str, float]:
        for pid in self.pids:
            with contextlib.suppress(OSError, ValueError):
                user, system = map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[11:13])
                if (name := processes.name(pid)) == self.program:
                    self.spent[pid, "ranks_user"], self.spent[pid, "ranks_system"] = user / TICKS, system / TICKS
                elif name.startswith("regrow"):
                    self.spent[pid, "daemon"] = (user + system) / TICKS
        kinds = ("ranks_user", "ranks_system", "daemon")
        return {kind: round(sum(seconds for (_, its), seconds in self.spent.items() if its == kind), 2) for kind in kinds}

    def of_daemon(self) -> dict[str, float]:
        with contextlib.suppress(OSError), build_opener(ProxyHandler({})).open(self.url, timeout=EVERY) as page:
            pairs = (line.rpartition(" ") for line in page.read().decode().splitlines())
            return {METRICS[name]: round(float(value), 3) for name, _, value in pairs if name in METRICS}
        return {}


def of_kernel() -> dict[str, float]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy": user + nice + system + irq + softirq, "idle": idle, "on_disk": iowait, "stolen": steal}
    sectors = sum(int((disk.parent / "stat").read_text().split()[6]) for disk in Path("/sys/block").glob("*/device"))
    return {kind: count / TICKS for kind, count in ticks.items()} | {"written": 512 * sectors}
