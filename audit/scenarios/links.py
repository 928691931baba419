"""Scenarios in which machines live and gossip, but some pairs of them cannot connect."""

import time

from .common import require, scenario
from .crowds import SMALL, crowd, settled


class BadLinks:
    """Either end of a bad link may rightly be replaced, so their ranks are blamed for as long as it is watched."""

    def __init__(self, job, status, pairs):
        self.job, self.ends = job, {name for pair in pairs for name in pair}
        hosts = {machine["name"]: machine["address"].split(":")[0] for machine in status["machines"]}
        both_ways = [f"{hosts[one]} . {hosts[other]}" for pair in pairs for one, other in (pair, pair[::-1])]
        self.blame(status)
        job.filter(f"meta l4proto tcp ip saddr . ip daddr {{ {', '.join(both_ways)} }} drop")

    def blame(self, status):
        self.job.blame(rank["pid"] for rank in status["ranks"] if rank["machine"] in self.ends)

    def watch(self, seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and self.job.console.poll() is None:
            self.blame(self.job.status())
            time.sleep(0.5)

    def losses(self):
        lost = self.job.events("machine_lost")
        self.job.note(f"lost: {lost}")
        bystanders = {event["machine"] for event in lost} - self.ends
        require(not bystanders, f"{sorted(bystanders)} were lost, though all their links were good")
        return lost


def many(count):
    """Disjoint pairs, each across two racks."""
    return [(f"m{number}", f"m{number + 10}") for number in range(count)]


@scenario("one-sick-machine", [43], needs="network")
def one_sick_machine(job):
    status = crowd(job, SMALL)
    links = BadLinks(job, status, [("m7", f"m{number}") for number in (0, 2, 4, 11, 13, 16, 18, 19)])
    links.watch(1)
    job.until("a machine is lost", lambda: job.events("machine_lost"), every=0.5)
    links.blame(status := settled(job))
    lost = [event["machine"] for event in links.losses()]
    require(set(lost) == {"m7"}, f"m7 is one end of every bad link, but {lost} were lost")
    job.until("m7 is back as a spare", lambda: job.machine("m7")["state"] == "up", every=0.5)
    job.destroy("m9", "m15", status=settled(job))
    placed = [rank["rank"] for rank in settled(job)["ranks"] if rank["machine"] == "m7"]
    require(not placed, f"m7 was lost for its links, and was given ranks {placed} while others had room")
    job.finish()


@scenario("sick-network", [43], needs="network")
def sick_network(job):
    """Eight links are bad for 50 s, and then come back."""
    links = BadLinks(job, crowd(job, SMALL), many(8))
    links.watch(50)
    job.heal()
    job.advance()
    times = [event["unix_ms"] / 1000 for event in links.losses()]
    for number, (earlier, later) in enumerate(zip(times, times[1:])):
        # An event is stamped when a machine hears of it, which may be a moment after the decision.
        require(later - earlier > 20 * 2**number - 1, f"losses came {later - earlier:.1f} s apart")
    job.finish()


@scenario("sick-for-good", [20, 43], needs="network", pairs=many(3), code=0)
@scenario("sick-beyond-repair", [16, 43], needs="network", code=70,
          pairs=[(f"m{one}", f"m{other}") for one in range(24) for other in range(one) if (one + other) % 3 == 0])
def sick_for_good(job, pairs, code):
    """The links never come back. The job does without one end of each, or halts and says so."""
    links = BadLinks(job, crowd(job, SMALL, "--wait-for-machines 15s"), pairs)
    time.sleep(2)
    goal = job.step() + 20

    def is_decided():
        links.watch(0.1)
        return job.console.poll() is not None or job.step() >= goal

    job.until("the job goes on or halts", is_decided)
    if job.console.poll() is None:
        job.signal("finish")
    if job.ended(0, code):
        report = job.text("stderr").partition("halted")[2]
        require("connect" in report or "link" in report, f"the report does not speak of links: {report.strip()}")
    links.losses()
