"""A file system for each machine, when all are here, and writing that survives a power cut."""

import errno
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# From linux/ext4.h.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Disk:
    """In memory. With `ext4`, which needs loop devices, it can lose what was not synced."""

    def __init__(self, folder: Path, mebibytes: int, ext4: bool) -> None:
        self.folder = folder
        self._image = folder.with_suffix(".ext4")
        folder.mkdir(parents=True)
        if ext4:
            _run("mkfs.ext4", "-q", "-m0", self._image, f"{mebibytes}m")
            _run("mount", "-o", "loop", self._image, folder)
        else:
            _run("mount", "-t", "tmpfs", "-o", f"size={mebibytes}m", "state", folder)

    def cut_power(self) -> None:
        """From now on nothing reaches the image."""
        root = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(root)

    def restore_power(self) -> None:
        _run("umount", self.folder)
        _run("mount", "-o", "loop", self._image, self.folder)

    @contextmanager
    def full(self) -> Iterator[None]:
        ballast = self.folder / "ballast"
        with ballast.open("wb", buffering=0) as file:
            try:
                while True:
                    file.write(bytes(1 << 20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        try:
            yield
        finally:
            ballast.unlink()


def write_durably(path: Path, content: bytes) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
