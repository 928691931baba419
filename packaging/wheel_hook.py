"""Fills the wheel with what `make install` lays out, so that pip puts bin, lib and include in the environment's own."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


def replace_link(link: Path, repository: Path) -> None:
    """A wheel can hold no link. Copies of the command would be large, and a process must not load two of the library."""
    original = link.resolve()
    link.unlink()
    if link.parent.name == "bin":
        subprocess.run(["cc", "-O", "-s", repository / "packaging/other_name.c", "-o", link], check=True)
    elif link.suffix == ".so":
        link.write_text(f"INPUT({original.name})\n")
    elif link.name.endswith(".so.12"):
        name = link.name.removeprefix("lib").removesuffix(".so.12")
        shutil.copy(link.parent / f"regrow/alias-{name}.so", link)
    else:
        shutil.copy(original, link)


class InstallHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self.scratch = tempfile.TemporaryDirectory()
        repository, prefix = Path(self.root), Path(self.scratch.name)
        subprocess.run(["make", "install", f"PREFIX={prefix}", "DESTDIR="], cwd=repository, check=True)
        for link in [path for path in prefix.rglob("*") if path.is_symlink()]:
            replace_link(link, repository)
        build_data["shared_data"] = {str(it): str(it.relative_to(prefix)) for it in prefix.rglob("*") if it.is_file()}
        build_data["pure_python"] = False
        # packaging/dist names a platform, once it has checked that the build runs there.
        build_data["tag"] = "py3-none-" + os.environ.get("REGROW_PLATFORM", "linux_x86_64")
