"""Runs one module of mpi4py's own tests, and prints PASS if it passed on every rank.

usage: mpi4py_suite.py TEST_DIRECTORY MODULE [-x TESTS_TO_LEAVE_OUT]...
"""

import sys
from unittest import mock

from mpi4py import MPI

directory, module, *options = sys.argv[1:]
sys.path.insert(0, directory)
assert MPI.Get_library_version().startswith("Regrow")

if module == "test_exceptions":
    # On import it starts a session, and takes no answer but this one to mean that there are none.
    with mock.patch.object(MPI, "Session", **{"Init.side_effect": NotImplementedError}):
        __import__(module)

import main

try:
    main.main(module=None, argv=["main.py", "--no-builddir", "--failfast", "-i", rf"^{module}\.py", *options])
except SystemExit as end:
    if end.code:
        MPI.COMM_WORLD.Abort(1)

MPI.COMM_WORLD.Barrier()
if MPI.COMM_WORLD.rank == 0:
    print("PASS", module)
