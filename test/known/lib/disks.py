"""Real file systems that a check can fill, and snapshots of folders."""
import shutil, tempfile

from check import *


def small_disk(folder, mib):
    folder.mkdir()
    need(subprocess.call(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "weir", folder]) == 0, "cannot mount a tmpfs")
    mounts.append(folder)
    return folder


def tool(*words):
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
    need(done.returncode == 0, f"{words[0]} failed: {done.stderr.strip()[-200:]}")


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
