"""A file system of a node's own, which can lose its unsynced writes as in a power cut."""

import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
import time
from pathlib import Path

SIZE_BYTES = 32 * 2**30
"""The image is sparse."""
CLOSING_S = 30
LOOP_MAJOR = 7
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
MKFS = shutil.which("mkfs.ext4") or "/sbin/mkfs.ext4"
MOUNT = ["mount", "--options=loop,noinit_itable"]


def can_mount() -> bool:
    if os.geteuid() or not Path(MKFS).exists():
        return False
    with tempfile.TemporaryDirectory() as folder:
        probe = ["unshare", "--mount", *MOUNT, _format(Path(folder, "image")), folder]
        return not subprocess.run(probe, check=False, capture_output=True).returncode


class Disk:
    """An image that starts with a folder's files, and is mounted over that folder."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._image = folder, folder.with_suffix(".image")
        _format(self._image, f"-d{folder}")
        self._mount()

    def cut_power(self) -> None:
        """From this instant nothing reaches the image: neither cached data nor the journal."""
        handle = os.open(self._folder, os.O_RDONLY)
        try:
            device = os.fstat(handle).st_dev
            if os.major(device) != LOOP_MAJOR or device == self._folder.parent.stat().st_dev:
                raise RuntimeError(f"{self._folder} is not on a disk of its own")
            fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(handle)

    def restore_power(self) -> None:
        """Forgets the cache, and replays the journal, once the dying have closed their files."""
        deadline = time.monotonic() + CLOSING_S
        unmount = ["umount", str(self._folder)]
        while (tried := subprocess.run(unmount, check=False, capture_output=True)).returncode:
            assert time.monotonic() < deadline, tried.stderr
            time.sleep(0.05)
        self._mount()

    def sync(self) -> None:
        subprocess.run(["sync", "--file-system", self._folder], check=True)

    def detach(self) -> None:
        subprocess.run(["umount", "--lazy", self._folder], check=True)

    def _mount(self) -> None:
        subprocess.run([*MOUNT, self._image, self._folder], check=True)


def _format(image: Path, *options: str) -> str:
    with image.open("xb") as file:
        file.truncate(SIZE_BYTES)
    subprocess.run([MKFS, "-q", "-N4096", "-Elazy_journal_init", *options, image], check=True)
    return str(image)
