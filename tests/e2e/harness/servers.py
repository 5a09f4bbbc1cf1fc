"""nginx and sshd, from the system or from where scripts/test unpacks them."""

import os
import pwd
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .program import ROOT


def server_program(name: str) -> str:
    found = shutil.which(name, path=f"{ROOT}/build/servers/usr/sbin:/usr/sbin")
    assert found, f"{name} is missing; scripts/test fetches it"
    return found


def sshd_command(folder: Path) -> list[str]:
    """sshd, with what installing it would have made: a user and a folder of its own."""
    if os.geteuid() == 0:
        Path("/run/sshd").mkdir(exist_ok=True)
    me = pwd.getpwuid(os.geteuid())
    (folder / "passwd").write_text(
        f"{me.pw_name}:*:{me.pw_uid}:{me.pw_gid}::{folder}:/bin/sh\n"
        "sshd:*:65534:65534::/:/bin/false\n"
    )
    users = [f"NSS_WRAPPER_PASSWD={folder}/passwd", "NSS_WRAPPER_GROUP=/etc/group"]
    return ["env", "LD_PRELOAD=libnss_wrapper.so", *users, server_program("sshd")]


@contextmanager
def running(*command: object, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([str(word) for word in command], **options) as process:
        try:
            yield process
        finally:
            process.terminate()
