"""While the bucket is away and one validator is silent, `weir gateway rotate --key` retires the old key and leaves the new key's file unusable.

With --control only the bucket is away."""
from lab import *
from concurrent.futures import ThreadPoolExecutor

def rotate(away):
    c = clusters[away]
    vault, key = c.folder / "vault", c.folder / "next.key"
    vault.mkdir()
    c.must("archive", "set", f"file://{vault}", "--no-encryption")
    c.must("gateway", "keygen", "shop", "--out", key)
    vault.rename(c.folder / "unmounted")
    if "--control" not in sys.argv:
        c[away].process.send_signal(signal.SIGSTOP)
        c.leader([v for v in c if v is not c[away]])
    done = c.weir("gateway", "rotate", "shop", "--key", key)
    wrote = c.weir("write", "--key", key, "pay")
    print(c[away].name, done.returncode, done.stdout, done.stderr, wrote.returncode, wrote.stderr)
    want(wrote.returncode == 0, f"with {c[away].name} away, the old key gets {c.write().get('reason')} and a write with the new key's file exits with {wrote.returncode}")

clusters = [Cluster(3, name=name).found() for name in "abc"]
list(ThreadPoolExecutor().map(rotate, range(3)))
finish("the new key's file works")
