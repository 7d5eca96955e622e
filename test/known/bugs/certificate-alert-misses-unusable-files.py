"""WeirCertificateExpiring fires if "a certificate has under 30 days left, or its files cannot be used".

Certificates have ten days left, so the alert fires. The operator renews them, with one slip for each validator:
v1 gets the pair of v2, v2 gets a pair from a CA that its ca.crt does not hold yet, and the ca.crt of v3 is cut short.
--control: each gets a certificate without its key, which the alert does notice."""
from lab import *

control = "--control" in sys.argv
import re

cluster = Cluster(3)
layout = ROOT / "layout"  # the operator's own copy; the validators run from theirs
cluster.must("certs", "renew", "--days", "10", "--dir", cluster.folder)
shutil.copytree(cluster.folder, layout)
cluster.found()
v1, v2, v3 = cluster


def fires(v):
    """The rule of deploy/alerts.yaml, on this validator's metrics."""
    text = v.send("/metrics").getresponse().read().decode()
    return any(float(at) - time.time() < 30 * 86400 for at in re.findall(r"^weir_certificate_expiry_timestamp_seconds\S* (\S+)", text, re.M))


def install(source, v, files=("peer.crt",) if control else ("peer.crt", "peer.key")):
    for name in files:
        shutil.copy(layout / source / name, v.folder / name)


need(all(map(fires, cluster)), "the alert does not fire ten days before the end")
cluster.must("certs", "renew", "--dir", layout)
install("v2", v1)
install("v3", v3)
if not control:
    (v3.folder / "ca.crt").write_text((v3.folder / "ca.crt").read_text()[:200])
cluster.must("certs", "add-ca", "--dir", layout)
cluster.must("certs", "renew", "--dir", layout)
install("v2", v2)

quiet = []
for v in cluster:
    check = cluster.weir("serve", "--check", "--config", v.config)
    print(v.name, "alert fires:", fires(v), "| next start:", check.stderr.strip().replace(str(ROOT), "")[:170])
    quiet += [v.name] * (check.returncode != 0 and not fires(v))
insist(not quiet, f"the alert has cleared for {', '.join(quiet)}, whose certificate files cannot be used: none of them could start again")
finish("the alert fires for every validator whose files cannot be used")
