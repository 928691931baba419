"""A trial of two ranks, whose files of results are compared with MPICH's."""
import functools

import common_trial
from common_trial import *


class Pair(Trial):
    def run(self, *program, options=(), ranks=2):
        super().run(*program, options=options, ranks=ranks)

    def lose_a_machine(self):
        """Takes a checkpoint early in the run, and crashes the host of rank 0."""
        self.await_line("step 30 ")
        self.archive()
        self.crash(0)

    def stop_early(self):
        self.await_line("step 30 ")
        self.stop()

    def on(self, host, line):
        """Runs a line of shell on one host."""
        done = subprocess.run(["ssh", host, line], env=self.cluster.env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60, check=False)
        if done.returncode != 0:
            raise Unclear(f"`{line}` failed on {host}: {done.stderr[-300:]}")
        return done.stdout

    def take_results(self):
        """The ranks' files of results, which are then removed."""
        results = {}
        for path in sorted(self.work.glob("result.*")):
            results[path.name] = path.read_text(errors="replace")
            path.unlink()
        return results

    def under_mpich(self, *program):
        """The results of a run on the first host."""
        self.on(self.cluster.names[0], f"cd {self.work} && timeout 50 mpiexec.mpich -launcher fork -hosts 127.0.0.1 -n 2 " + " ".join(program))
        results = self.take_results()
        if not results:
            raise Unclear("the program left no results under MPICH")
        return results


main = functools.partial(common_trial.main, kind=Pair)
trial = functools.partial(common_trial.trial, kind=Pair)


def judge(it, expected, limit=60):
    """What is wrong with the job's end, or None."""
    code = it.end(limit)
    if code != 0:
        return f"exit {code}: {it.reason()}"
    found = it.take_results()
    for name, text in expected.items():
        for ours, theirs in zip(found.get(name, "").splitlines() + [""], text.splitlines() + [""]):
            if ours != theirs:
                return f"exit 0, and {name} has `{ours}` where MPICH has `{theirs}`"
