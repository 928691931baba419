"""Checks one trial of bench/scale, and turns its machines' records into figures."""

from collections import Counter
from itertools import accumulate, pairwise
from statistics import median

import phases


def spread(values, digits=1):
    values = list(values)
    return f"{median(values):.{digits}f} (most {max(values):.{digits}f})" if values else "none"


def percentile(counts, percent):
    below = accumulate(counts[value] for value in sorted(counts))
    return next((value for value, count in zip(sorted(counts), below) if count >= counts.total() * percent / 100), 0)


def answers(records):
    return {line for record in records for line in record.get("lines", []) if line.startswith("RESULT")}


def problems(trial, records):
    """All that is wrong. A rank may restart only if its machine was silenced or has vanished."""
    lost = {victim for _, victims in trial["faults"] for victim in victims}
    lost |= {address for job in trial["jobs"] for address in job["addresses"]} - {one["address"] for one in records}
    firsts = [record for record in records if "job_code" in record]
    printed = answers(records)
    if len(firsts) != len(trial["jobs"]):
        yield "the machine with a job's console has vanished"
    if trial["faults"] and not trial["answer"]:
        yield "there is no answer to compare with: run the same program without faults first"
    if trial["has_answer"] and (len(printed) != 1 or trial["answer"] not in (None, *printed)):
        yield f"the answer is {sorted(printed)}, and should be {trial['answer'] or 'one line'}"
    for record in firsts:
        events = record.get("events") or []
        if record["job_code"]:
            yield f"{record['job']} ended with code {record['job_code']}: {record['said'][-600:]}"
        declared = {event["machine"] for event in events if event["kind"] == "machine_lost"}
        if missed := {victim for _, victims in trial["faults"] for victim in victims} - declared:
            yield f"the job ended before {len(missed)} of its machines were lost: give it more steps"
        if healthy := declared - lost:
            yield f"{len(healthy)} healthy machines were declared lost: {sorted(healthy)[:8]}"
    homes = {job["name"]: job["addresses"] for job in trial["jobs"]}
    for record in records:
        if record["code"] is None and record["address"] not in lost:
            yield f"the daemon on {record['address']} did not end"
        for rank in record.get("ranks", []):
            if rank["incarnation"] and homes[record["job"]][rank["rank"] // trial["slots"]] not in lost:
                yield f"rank {rank['rank']} was restarted, though its machine was sound"


def costs(records):
    """Of each machine that had ranks to the end."""
    for record in records:
        messages, samples = sum(rank["deliveries"] for rank in record.get("ranks", [])), record["samples"]
        if messages and record["machine"] and samples:
            middle = samples[len(samples) // 4 : len(samples) * 3 // 4 + 1]
            yield {
                "protocol bytes a message": sum(record["machine"]["sent"][kind] for kind in ("receipts", "notices", "tails")) / messages,
                "daemon CPU us a message": samples[-1]["cpu"] / messages * 1e6,
                "daemon share of a core, %": 100 * samples[-1]["cpu"] / max(1, samples[-1]["time"] - record["began"]),
                "machine's cores busy, %": 100 * record["busy"] / (record["ended"] - record["began"]),
                "daemon MiB, usually": median(sample["mib"] for sample in middle),
                "daemon MiB, at most": max(sample["mib"] for sample in samples),
                "sockets, usually": median(sample["sockets"] for sample in middle),
                "descriptors, at most": max(sample["descriptors"] for sample in samples),
                "machine MiB, at most": max(sample["machine_mib"] for sample in samples),
                "checkpoints": min(rank["checkpoints"] for rank in record["ranks"]),
                "longest pause, ms": max(rank["pauses"]["longest_us"] for rank in record["ranks"]) / 1000,
                "MiB sent for a capture": record["machine"]["sent"]["images"] / 2**20 / max(1, sum(rank["pauses"]["count"] for rank in record["ranks"])),
            }


def pace(progress):
    """By the console's clock. The usual pace is the median over stretches of a hundredth of the steps."""
    marks = progress[:: max(1, len(progress) // 100)]
    usual = median((now - then) / (step - earlier) for (then, earlier), (now, step) in pairwise(marks))
    seconds, steps = progress[-1][0] - progress[0][0], progress[-1][1] - progress[0][1]
    return f"{steps} steps in {seconds:.1f} s: usually {usual * 1e6:.0f} us each, and {seconds - usual * steps:.1f} s beyond that"


def fell_silent(first, after, victims):
    """Only the job knows when machines that were cut off by hand were last heard."""
    if after:
        return first["start"] + after
    losses = [event for event in first.get("events") or [] if event["kind"] == "machine_lost" and event["machine"] in victims]
    return min(((event["unix_ms"] - (event.get("silent_ms") or 0)) / 1000 for event in losses), default=first["ended"])


def recoveries(trial, first):
    """A line for each fault, with seconds from it. The stall is the longest gap in rank 0's progress."""
    times = [fell_silent(first, *fault) for fault in trial["faults"]]
    for (_, victims), at, until in zip(trial["faults"], times, [*times[1:], float("inf")]):
        events = [event for event in first.get("events") or [] if at <= event["unix_ms"] / 1000 < until]
        last = {event["kind"]: event["unix_ms"] / 1000 - at for event in events}
        kinds = ("machine_lost", "rank_restored", "rank_caught_up", "redundancy_restored")
        said = ", ".join(f"{kind} {last[kind]:.1f}" if kind in last else f"NO {kind}" for kind in kinds)
        gaps = [(new - old, new - at) for (old, _), (new, _) in zip(first["progress"], first["progress"][1:]) if at < new and old < until - 1]
        gap, end = max(gaps, default=(0, 0))
        restarted = sum(event["kind"] == "rank_restarted" for event in events)
        yield f"{len(victims)} silent, {restarted} ranks restarted: {said}; stall {gap:.1f}, over at {end:.1f}"


def receipts(records, lines):
    """What the generator of receipts achieved, and how long they took to be saved."""
    ranks = [dict(word.split("=") for word in line.split()[1:]) for line in lines]
    yield f"receipts a second: {sum(float(rank['rate']) for rank in ranks):,.0f} from {len(ranks)} ranks, the slowest {min(float(rank['rate']) for rank in ranks):,.0f}"
    yield f"ms that a rank was ever behind: {spread(float(rank['most_behind_ms']) for rank in ranks)}"
    delays = [Counter(dict(record["machine"]["time_to_saved"])) for record in records if record.get("machine")]
    for percent in (50, 99):
        each = (percentile(one, percent) / 1000 for one in delays)
        yield f"ms to saved, p{percent}: {percentile(sum(delays, Counter()), percent) / 1000:.1f}; on one machine {spread(each)}"
    kept = (record["machine"]["most_logger_bytes"] / 2**20 for record in records if record.get("machine"))
    yield f"MiB in a logger, at most: {spread(kept)}"


def report(name, trial, records):
    """Prints the figures, and says whether all is right."""
    firsts = [record for record in records if "job_code" in record]
    print(f"\n## {name}: {len(trial['jobs'])} job(s) on {len(records)} machines: {' '.join(trial['program'])}")
    lines = [line for record in firsts for line in record["lines"]]
    if loads := [line for line in lines if line.startswith("LOAD")]:
        print(*receipts(records, loads), sep="\n")
    elif len(firsts) == 1:
        print(*lines[:12], f"lines: {firsts[0]['line_counts']}", sep="\n")
        if len(firsts[0]["progress"]) > 1:
            print(pace(firsts[0]["progress"]))
    timings = [dict(word.split("=") for word in line.split()[1:]) for one in firsts for line in one["lines"] if line.startswith("TIMING seconds")]
    if len(timings) > 1:
        print("seconds of steps:", spread((float(timing["seconds"]) for timing in timings), 2))
    started = [one["events"][0]["unix_ms"] / 1000 - one["start"] for one in firsts if one.get("events") and not trial["is_mpich"]]
    stepped = [one["progress"][0][0] - one["start"] for one in firsts if one["progress"]]
    print(f"seconds to start: {spread(started)}; to the first step: {spread(stepped)};", end=" ")
    print(f"daemons began late by {spread(one['began'] - one['start'] for one in records)},", end=" ")
    print(f"and ended at {spread(one['ended'] - one['start'] for one in records)}")
    machines = list(costs(records))
    for key in machines[0] if machines else []:
        print(f"{key}: {spread(machine[key] for machine in machines)}")
    consoles = [sample for one in firsts for sample in one["console"] if sample]
    print("console:", ", ".join(f"{key} {max((one[key] for one in consoles), default=0):.0f}" for key in ("mib", "descriptors", "cpu")))
    for first in firsts:
        if statuses := first["statuses"]:
            running = [status["counted"] for status in statuses if status["state"] == "running"]
            print(f"seconds for status: {spread((status['seconds'] for status in statuses), 2)};", end=" ")
            print(f"ranks with counters: {spread(running, 0)}, fewest {min(running, default=0)}")
        if trial["faults"] and not trial["is_mpich"]:
            print(*recoveries(trial, first), sep="\n")
    if len(firsts) == 1 and firsts[0].get("phases"):
        print(*phases.report(trial, records), sep="\n")
    found = list(problems(trial, records))
    for problem in found[:6]:
        print("WRONG:", problem)
    print(f"{len(found)} things are wrong." if found else "Right" + ", and the answer is that of the reference" * bool(trial["answer"]), flush=True)
    return not found
