"""An ext4 image as one machine's disk, and what can happen to it. It needs root and loop devices."""

import fcntl
import os
import random
import subprocess
import time
from pathlib import Path

SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
BLOCK_BYTES, DAMAGED_BYTES, DAMAGED_SHARE = 4096, 512, 0.5
UNMOUNT_TRIES, RETRY_S = 50, 0.1


class Disk:
    def __init__(self, folder: Path, index: int, size: str = "3G") -> None:
        self.mnt, self.img = folder / f"mnt{index}", folder / f"img{index}"
        self.mnt.mkdir(parents=True)
        subprocess.run(["truncate", "-s", size, self.img], check=True)
        options = ["-q", "-m0", "-Jsize=16", "-Elazy_itable_init=1,lazy_journal_init=1"]
        subprocess.run(["mkfs.ext4", *options, self.img], check=True)
        self.mount()

    def _mounted(self) -> Path:
        """Or the fault would strike the file system around it."""
        if not os.path.ismount(self.mnt):
            raise RuntimeError(f"{self.mnt} is not mounted")
        return self.mnt

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,noinit_itable,discard", self.img, self.mnt], check=True)

    def shut(self) -> None:
        """From now on every call gives EIO, and what was not synced is lost."""
        descriptor = os.open(self._mounted(), os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, SHUT_DOWN, WITHOUT_FLUSHING.to_bytes(4, "little"))
        finally:
            os.close(descriptor)

    def freeze(self) -> None:
        subprocess.run(["fsfreeze", "-f", self._mounted()], check=True)

    def thaw(self) -> None:
        if os.path.ismount(self.mnt):
            subprocess.run(["fsfreeze", "-u", self.mnt], capture_output=True, check=False)

    def fill(self) -> None:
        size = 1 << 30
        with (self._mounted() / "filler").open("ab") as filler:
            at = filler.tell()
            while size >= BLOCK_BYTES:
                try:
                    os.posix_fallocate(filler.fileno(), at, size)
                    at += size
                except OSError:
                    size //= 2

    def unfill(self) -> None:
        os.truncate(self.mnt / "filler", 0)

    def damage(self, draw: random.Random) -> None:
        """Overwrites a part of every other file. Logs are spared, since they are the evidence."""
        for path in sorted(self._mounted().glob("*/**/*")):
            is_spared = path.suffix == ".log" or "adopted" in path.parts or path.is_symlink()
            size = path.stat().st_size if not is_spared and path.is_file() else 0
            if size and draw.random() < DAMAGED_SHARE:
                with path.open("r+b") as file:
                    file.write(draw.randbytes(min(DAMAGED_BYTES, size - file.seek(draw.randrange(size)))))

    def close(self) -> bool:
        """Whether it could be unmounted."""
        for _ in range(UNMOUNT_TRIES):
            if not subprocess.run(["umount", self.mnt], capture_output=True, check=False).returncode:
                return True
            time.sleep(RETRY_S)
        return False
