"""A small file system for each node's state folder."""

import errno
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

MEBIBYTES = 16
# From linux/ext4.h.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Disk:
    """In memory, unless it has an ext4 `image`, which needs loop devices."""

    def __init__(self, folder: Path, image: Path | None) -> None:
        self._folder = folder
        self._image = image
        folder.mkdir(parents=True)
        if image:
            _run("mkfs.ext4", "-q", image, f"{MEBIBYTES}m")
        self._mount()
        folder.chmod(0o700)

    def remove(self) -> None:
        _run("umount", "--lazy", self._folder)
        if self._image:
            self._image.unlink()

    def cut_power(self) -> None:
        """From now on nothing reaches the image, so whatever was not synced is lost."""
        root = os.open(self._folder, os.O_RDONLY)
        try:
            fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(root)

    def restore_power(self) -> None:
        _run("umount", self._folder)
        self._mount()

    @contextmanager
    def full(self) -> Iterator[None]:
        ballast = self._folder / "ballast"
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

    def _mount(self) -> None:
        if self._image:
            _run("mount", "-o", "loop", self._image, self._folder)
        else:
            _run("mount", "-t", "tmpfs", "-o", f"size={MEBIBYTES}m", "state", self._folder)


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
