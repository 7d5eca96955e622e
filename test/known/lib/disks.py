"""Real file systems that a check can fill, fail and cut the power to."""
import fcntl, shutil, struct, tempfile

from check import *


def small_disk(folder, mib):
    folder.mkdir()
    need(subprocess.call(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "weir", folder]) == 0, "cannot mount a tmpfs")
    mounts.append(folder)
    return folder


def tool(*words):
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
    need(done.returncode == 0, f"{words[0]} failed: {done.stderr.strip()[-200:]}")


class Volume:
    """Real ext4 with default options, on a thinly provisioned disk: a sparse file in a pool of its own."""

    def __init__(self, name, mib=512):
        self.pool, self.path = small_disk(ROOT / f"{name}-pool", mib + 16), ROOT / name
        self.image = self.pool / "image"
        self.path.mkdir()
        tool("truncate", "-s", f"{mib}M", self.image)
        tool("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image)
        tool("fallocate", "-l", f"{mib}M", self.image)
        tool("mount", "-o", "loop", self.image, self.path)
        mounts.insert(0, self.path)

    def exhaust_pool(self):
        """From now on the disk fails writes to blocks that it has never stored."""
        tool("sync", "-f", self.path)
        tool("fstrim", self.path)
        free = os.statvfs(self.pool)
        tool("fallocate", "-l", free.f_bavail * free.f_frsize, self.pool / "neighbour")

    def extend_pool(self):
        (self.pool / "neighbour").unlink(missing_ok=True)

    def cut_power(self, writer, *others):
        """Nothing more reaches the disk: the shutdown call of ext4, with no flush. The processes that write to it are killed first,
        since a sync that meets that call can report success for data that is dropped."""
        for process in writer, *others:
            process.kill()
        for process in writer, *others:
            process.wait()
        assert os.path.ismount(self.path) and os.stat(self.path).st_dev != os.stat(ROOT).st_dev
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
        os.close(folder)

    def boot(self):
        tool("umount", self.path)
        tool("mount", "-o", "loop", self.image, self.path)


class Snapshot:
    """A folder as a disk's snapshot keeps it: the same names and bytes, and the same inodes, so the same birth times."""

    def __init__(self, folder):
        self.folder, self.kept = folder, pathlib.Path(tempfile.mkdtemp(dir=ROOT))
        shutil.copytree(folder, self.kept / "bytes")
        shutil.copytree(folder, self.kept / "inodes", copy_function=os.link)

    def roll_back(self, as_copy=False):
        shutil.rmtree(self.folder)
        for file in (self.kept / "bytes").rglob("*"):
            file.is_file() and shutil.copyfile(file, self.kept / "inodes" / file.relative_to(self.kept / "bytes"))
        (self.kept / ("bytes" if as_copy else "inodes")).rename(self.folder)
