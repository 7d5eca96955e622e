"""Under 0.5.0, v2 was removed, and v3 was later moved to its former host by the runbook's steps. With the new release, `weir certs renew` must still
work in that folder, at least after `weir init --remove v2`. No validator needs to run, since 0.5.0 told the folder nothing of a removal.

With --control v3 moves to a new host. --old goes on with 0.5.0."""
from lab import *


def weir(program, *words):
    return subprocess.run([program, *words], cwd=ROOT, input="", capture_output=True, text=True, timeout=60)


need(weir(WEIR_0_5_0, "init", "v1=10.0.0.1", "v2=10.0.0.2", "v3=10.0.0.3").returncode == 0, "init failed")
need(weir(WEIR_0_5_0, "init", "--add", "v4=10.0.0.4").returncode == 0, "init --add failed")
own = ROOT / "weir-cluster/v3/weir.yaml"
config = yaml.safe_load(own.read_text())
del config["peers"]["v2"]
config["peers"]["v3"] = "10.0.0.9:7403" if "--control" in sys.argv else "10.0.0.2:7403"
own.write_text(yaml.safe_dump(config))
need(weir(WEIR_0_5_0, "certs", "renew", "v3").returncode == 0, "the move failed")

program = WEIR_0_5_0 if "--old" in sys.argv else WEIR
removal, renewal = weir(program, "init", "--remove", "v2"), weir(program, "certs", "renew")
want(renewal.returncode == 0, f"`weir certs renew` says: {renewal.stderr.strip()}; and `weir init --remove v2` exits with {removal.returncode}")
finish("the certificates were renewed")
