"""What a job says of itself, against what was done to it."""

import json
import re
import urllib.request

from .common import redundant, require, scenario
from .legs import SPARES, Legs


def metrics(address):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{address}/metrics", timeout=30) as page:
        rows = [line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line.startswith("regrow_")]
    return {name.partition("{")[0]: float(value) for name, value in rows}


@scenario("watching", [60], needs="network")
def watching(job):
    """Two machines fail together, and after a stop another. All the while it is watched in every way."""
    def look(machines, restarts):
        redundant(job)
        targets = [target for group in json.loads(job.ask("targets")[1]) for target in group["targets"]]
        require(len(targets) == machines, f"there are {machines} machines, and these targets: {targets}")

        def agree():
            pages = [metrics(target) for target in targets]
            wanted = {"regrow_job_can_lose": 2, "regrow_job_machines": machines, "regrow_job_rank_restarts_total": restarts}
            return all(page[name] == value for page in pages for name, value in wanted.items())

        job.until(f"the metrics tell of {machines} machines and {restarts} restarts", agree, every=0.5)
        code, frame = job.ask("top", "--once")
        require(code == 0 and "Can lose 2 more" in frame, f"`top` gave {code}: {frame}")
        require(job.ask("report")[0] == 0, "`report` fails on a job that runs")

    legs = Legs(job, SPARES + " --metrics-port 9477", program="traffic", archive_every="5s")
    look(machines=8, restarts=0)
    job.destroy("m0", "m1")
    look(machines=6, restarts=4)
    legs.stop()
    legs.resume(SPARES)
    redundant(job)
    job.destroy("m3")
    look(machines=7, restarts=2)
    legs.finish()
    summary = job.text("stderr").rpartition("summary:")[2]
    require("survived 2 failures (3 machines lost)" in summary, f"2 failures of 3 machines are summed up as{summary}")
    code, page = job.ask("report", "-o", "-")
    require(code == 0 and "m3" in page, "the report does not name a machine that was lost")
    require(not re.search(r"<script|(src|href)=.?https?:", page), "the report has a script, or fetches something")
