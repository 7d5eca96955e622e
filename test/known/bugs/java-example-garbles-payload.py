"""examples/java/Pay.java is run with no locale, as under cron or systemd. What commits must be the payload that it was given,
or it must fail. --control sets LC_ALL=C.UTF-8. Needs java."""
from lab import *

cluster = Cluster(3).found()
box = Outbox(cluster)
need(box.start(), "the outbox did not start")
env = {"PATH": os.environ["PATH"]} | ({"LC_ALL": "C.UTF-8"} if "--control" in sys.argv else {})
pay = lambda reference, payload: subprocess.run(
    [b"java", b"examples/java/Pay.java", b"http://127.0.0.1:%d" % box.port, bytes(box.folder / "token"), reference.encode(), payload.encode()], env=env, capture_output=True, timeout=60)
sent = {"sale-1": '{"from": "Müller", "to": "shop-17", "cents": 1250}',
        "café-2": '{"from": "ann", "to": "shop-17", "cents": 300}', "cafè-2": '{"from": "ann", "to": "shop-17", "cents": 300}'}
said = [payload for reference, payload in sent.items() if pay(reference, payload).returncode == 0]
log = [r["payload"].decode() for r in records(cluster)]
want(sorted(log) == sorted(said), f"{len(said)} transfers were reported as committed, {ascii(said)}, and the log holds {ascii(log)}")
finish("the log holds what was reported as committed")
