"""An outbox of release 0.6.0 holds a sale in capitals, and is upgraded before its validator. The sale must wait, with a problem that names
the command, and be paid once the spelling is declared. An outbox that runs behind an edge across the declaration must not pay its repeat in
small letters. A restore from before the declaration must not make either outbox pay that repeat."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(1).found()
old = Outbox(c, "--check-every", "1s", name="upgraded")
library.WEIR = WEIR


def put(box, reference, query=""):
    link = http.client.HTTPConnection("127.0.0.1", box.port, timeout=30)
    link.request("PUT", f"/v1/outbox/{reference}{query}", reference.lower(), {"Authorization": "Bearer " + box.token})
    return receive(link)[0]


def names_the_command(box):
    return wait(lambda: "weir gateway spelling shop" in str(box.call("GET", "/v1/status")[1].get("problems")), 40)


def declare():
    return c.weir("gateway", "spelling", "shop", "capital-uuids")


def behind_an_edge(program, name):
    edge = Validator(c, name, next(ports))
    spawn(program, "edge", "--listen", f"127.0.0.1:{edge.port}", env=c.env, stderr=subprocess.DEVNULL)
    need(wait(edge.ready, 15), "the edge did not start")
    box = Outbox(c, "--endpoint", edge.url, name=name)
    need(box.start(), f"the outbox did not start: {box.last_words()}")
    return box


sale = str(new_id())
need(old.start(program=WEIR_0_6_0) and old.put("fee", query="?wait=10s")[0] == 200, f"the old outbox did not pay: {old.last_words()}")
c[0].stop(signal.SIGTERM)
need(put(old, sale.upper()) == 202, "the old outbox did not take the sale")
old.stop()
library.WEIR = WEIR_0_6_0
c[0].start()
library.WEIR = WEIR
need(c.whole() and old.start(), f"the upgraded outbox did not start: {old.last_words()}")
want(names_the_command(old) and not times_in_log(c)[sale], "beside a validator of 0.6.0, the backlog did not wait for its spelling")
want(declare().returncode != 0, "a validator of 0.6.0 took a spelling")

c[0].stop(signal.SIGTERM)
c[0].start()
need(c.whole() and wait(lambda: c.weir("upgrade", "finish").returncode == 0, 30, 0.5), "the upgrade did not finish")
c.must("backup", ROOT / "backup")
running = behind_an_edge(WEIR, "running")
need(running.put("tip", query="?wait=10s")[0] == 200, f"the outbox behind the edge did not pay: {running.last_words()}")
need(declare().returncode == 0, "the spelling was not taken")
code = put(running, sale, "?wait=20s")
want(old.drained() and code == 400 and times_in_log(c)[sale] == 1, f"a repeat got {code}, and the sale was paid {times_in_log(c)[sale]} times")

late, second = behind_an_edge(WEIR_0_6_0, "late"), str(new_id())
codes = [put(late, reference, "?wait=10s") for reference in (sale, second.upper())]
want(codes == [400, 200], f"behind an edge of 0.6.0, a repeat and a new sale got {codes}")

restore(c, ROOT / "backup")
want(names_the_command(old), "after a restore that lost the spelling, the outbox did not name the command")
codes = [put(box, sale) for box in (old, running)]
need(declare().returncode == 0, "the spelling was not taken again")
wait(lambda: times_in_log(c)[sale], 60, 0.5)
want(times_in_log(c)[sale] == 1 and not {200, 202} & set(codes), f"after a restore, repeats got {codes}, and the sale was paid {times_in_log(c)[sale]} times")
finish("the sale was paid once")
