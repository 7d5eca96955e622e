""""Run again, `weir init` writes only the files that are missing".

The operator has put another CA into the bundles, as deployment.md allows under "Your own CA", and runs `weir init` again.
--control: the edit is to weir.yaml."""
from lab import *

control = "--control" in sys.argv
folder, own = ROOT / "cluster", ROOT / "own"
init = lambda where, *more: subprocess.run([WEIR, "init", "--dir", where, *(more or ["v1=10.0.0.1", "v2=10.0.0.2", "v3=10.0.0.3"])], capture_output=True).returncode
need(init(folder) == 0 and init(own) == 0, "init failed")  # the second folder stands in for the operator's own CA
for words in [], ["--add", "v4=10.0.0.4"]:
    if control:
        with open(folder / "v1/weir.yaml", "a") as config:
            config.write("# ours\n")
    else:
        for name in "ca.crt", "v1/ca.crt", "v1/peer.crt", "v1/peer.key", "v1/client.crt", "v1/client.key":
            shutil.copy(own / name, folder / name)
    check = lambda: subprocess.run([WEIR, "serve", "--check", "--config", folder / "v1/weir.yaml"], capture_output=True, text=True)
    need(check().returncode == 0, "the edited files are not in order")
    files = lambda: {name: (folder / name).read_bytes() for name in ("ca.crt", "v1/ca.crt", "v1/peer.crt", "v1/weir.yaml")}
    before, code = files(), init(folder, *words)
    changed = [name for name, text in files().items() if before[name] != text]
    print(check().stderr.replace(str(ROOT), ""), end="")
    want(not changed, f"`weir init {words[0] if words else 'again'}` exited with {code} and overwrote {' and '.join(changed)}" + ", so v1 cannot start" * bool(check().returncode))
finish("`weir init` left the existing files alone")
