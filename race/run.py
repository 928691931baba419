#!/usr/bin/env python3
"""usage: run.py BUILD STEPS EVERY VARIANT...; a variant that ends in P is profiled."""
import subprocess as sp, sys, os, time, re, shutil, tempfile, statistics as st, resource
build, steps, every, *variants = sys.argv[1:]
here = os.path.dirname(os.path.abspath(__file__))
exe = here + '/halo'
if not os.path.exists(exe):
    s = open(here + '/../bench/halo.c').read()
    s = s.replace('double now = MPI_Wtime();', 'if (step % 50 == 0) T[step / 50] = __builtin_ia32_rdtsc();\nvoid stopwatch_lap(void); stopwatch_lap(); double now = 0;')
    s = s.replace('enum {', 'static unsigned long long T[40000];\nenum {', 1)
    s = s.replace('long timed =', 'printf("T"); for (long i = 1; i < steps / 50; i++) printf(" %llu", T[i] - T[i-1]); puts("");\nlong timed =')
    sp.run(['mpicc.mpich', '-O2', here + '/../bench/programs/stopwatch.c', '-xc', '-', '-o', exe], input=s.encode(), check=True)
hz = float(re.search(r'bogomips\s*: ([\d.]+)', open('/proc/cpuinfo').read())[1]) * 5e5
def huge(): return int(re.search(r'thp_collapse_alloc (\d+)', open('/proc/vmstat').read())[1])
for v in variants:
    d = tempfile.mkdtemp(dir='/dev/shm'); h = huge()
    cmd = f"taskset -c 12-31 timeout 40 {build}/bin/regrow run -n 20 --machines 5 --slots 4 --job {d}/job --store {d}/store {'--checkpoint-every ' + every if every != '0' else ''} {'--protection off' if 'O' in v else ''} -- {exe} -w 40000 -m {os.environ.get('MIB', 256)} -s {steps}"
    perf = 'P' in v and shutil.which('perf') and sp.Popen(f'exec perf record -q -e cpu-clock -F 199 -C 12-31 -o {d}/perf'.split(None, 1)[1].split(), stderr=sp.DEVNULL)
    t = time.time()
    r = sp.run(cmd.split(), env=os.environ | {'RACE': v}, capture_output=True, text=True)
    wall = time.time() - t
    if perf: perf.terminate(); perf.wait()
    m = re.search(r'^T (.*)', r.stdout, re.M)
    if not m: print(v, 'FAILED', r.stderr[-300:]); shutil.rmtree(d); continue
    dt = [int(x) / hz for x in m[1].split()]; base = sorted(dt)[len(dt) // 4]
    bins = {}; at = 0
    for x in dt:
        a = at
        while a < at + x - 1e-9:
            e = min(int(a + 1e-9) + 1, at + x); bins[int(a + 1e-9)] = bins.get(int(a + 1e-9), 0) + (e - a) * (1 - base / x); a = e
        at += x
    n = sp.run(f'{build}/bin/regrow status {d}/job --json'.split(), capture_output=True, text=True).stdout
    n = min(map(int, re.findall(r'"checkpoints": ?(\d+)', n)), default=-1)
    print(f"{v}: wall {wall:.1f} loop {at:.1f} q1 {base/50*1e6:.0f}us lost {at-base*len(dt):.2f} p99 {re.search(r'p99_us=([0-9]+)', r.stdout)[1]} ck{n} H{(huge()-h)/512:.0f} |", *(f'{100*b:.0f}' for b in bins.values()), flush=True)
    if perf:
        o = sp.run(f'perf report -i {d}/perf --stdio -n --sort comm,sym'.split(), capture_output=True, text=True).stdout
        by = {}
        for w in (l.split() for l in o.splitlines() if l.strip() and l[0] != '#'):
            if len(w) > 4: by.setdefault(w[2], []).append((int(w[1]) / 199, w[4][-18:]))
        for comm, rows in sorted(by.items(), key=lambda x: -sum(r[0] for r in x[1]))[:8]:
            print(f' {comm}={sum(r[0] for r in rows):.1f}:', *(f'{n}={t:.1f}' for t, n in rows[:11 if 'vault' in comm else 6] if t >= .15))
    shutil.rmtree(d, ignore_errors=True)
