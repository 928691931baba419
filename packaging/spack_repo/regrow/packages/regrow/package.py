from pathlib import Path

from spack.package import (
    EnvironmentModifications,
    Prefix,
    Spec,
    depends_on,
    license,
    provides,
    requires,
    version,
    which,
)
from spack_repo.builtin.build_systems.generic import Package


class Regrow(Package):
    """An MPI runtime that survives machine crashes by restarting only the failed ranks."""

    # The checkout that this recipe is in.
    git = Path(__file__).resolve().parents[5].as_uri()

    license("Apache-2.0")
    version("main", branch="main")

    # docs/mpi-support.md lists the calls that exist only to be linked, such as those that spawn.
    provides("mpi@:3.1")
    requires("platform=linux target=x86_64:")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("fortran", type="build")
    depends_on("gmake", type="build")
    depends_on("rust@1.95:", type="build")

    def install(self, spec: Spec, prefix: Prefix) -> None:
        which("make", required=True)("install", f"PREFIX={prefix}")

    def setup_run_environment(self, env: EnvironmentModifications) -> None:
        env.set("REGROW_CC", self["c"].cc)
        env.set("REGROW_CXX", self["cxx"].cxx)
        env.set("REGROW_FC", self["fortran"].fortran)

    def setup_dependent_build_environment(self, env: EnvironmentModifications, dependent_spec: Spec) -> None:
        # Spack's own wrappers come first on the path, under these names.
        env.set("REGROW_CC", "cc")
        env.set("REGROW_CXX", "c++")
        env.set("REGROW_FC", "f90")

    def setup_dependent_package(self, module: object, dependent_spec: Spec) -> None:
        self.spec.mpicc = self.prefix.bin.mpicc
        self.spec.mpicxx = self.prefix.bin.mpicxx
        self.spec.mpifc = self.prefix.bin.mpifort
        self.spec.mpif77 = self.prefix.bin.mpif77
