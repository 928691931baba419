"""Runs Veros's own `acc_basic` setup, a circumpolar channel, on 2 by 2 ranks, and prints its final fields.

usage: channel.py DAYS diskless|files

With DAYS such as `40+` it is held, as `has_more` in ../testing.h describes.
"""

import os
import sys

import mpi4py.MPI
from veros import runtime_settings

days, is_held, mode = int(sys.argv[1].rstrip("+")), sys.argv[1].endswith("+"), sys.argv[2]
runtime_settings.update(num_proc=(2, 2), diskless_mode=mode == "diskless")

# These fix the settings above, so they have to come second.
from veros import distributed, veros_routine
from veros.setups.acc_basic import ACCBasicSetup

DAY = 86400
is_first = mpi4py.MPI.COMM_WORLD.rank == 0


class Channel(ACCBasicSetup):
    @veros_routine
    def set_diagnostics(self, state):
        """Every other day, so that a failure is likely to fall near a write."""
        state.diagnostics["averages"].output_variables = ("salt", "temp", "u", "v", "psi")
        for name in ("snapshot", "averages", "overturning"):
            state.diagnostics[name].output_frequency = 2 * DAY
        for name in ("averages", "overturning"):
            state.diagnostics[name].sampling_frequency = DAY

    @veros_routine
    def after_timestep(self, state):
        if is_first:
            print(f"step {state.variables.itt}.", flush=True)

    def step(self, state):
        global is_held
        super().step(state)
        tenth = days // 10 * DAY
        if not is_held or state.variables.time < state.settings.runlen - tenth:
            return
        is_held = not mpi4py.MPI.COMM_WORLD.bcast(is_first and os.path.exists("stop"))
        if is_held:
            with state.settings.unlock():
                state.settings.runlen += tenth
        elif is_first:
            print(f"held for {state.settings.runlen / DAY:.0f}", file=sys.stderr, flush=True)


model = Channel(override={"runlen": days * DAY})
model.setup()
model.run(show_progress_bar=False)

state = model.state
for name in ("temp", "salt", "u", "v", "w", "psi", "tke"):
    field = distributed.gather(getattr(state.variables, name), state.dimensions, state.var_meta[name].dims)
    if is_first:
        print(f"RESULT {name} =", *field[2:-2, 2:-2, ..., state.variables.tau].ravel().tolist(), ";")
if is_first:
    print("library", mpi4py.MPI.Get_library_version().split()[0])
