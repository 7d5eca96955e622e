"""A log has two million gateways, and the most consumers that the manual allows: 256, with 4,096 shards. Their workers have caught up, and each saves its
cursor once a second, as the shipped ones do. The load of writes is light, and nothing fails. A write and its reading back must take
under 0.3 s, and no worker may lose its lease. Instead reads wait for seconds, and on slower cores thousands of workers are `fenced`.

Cause: for each save, Reader.QuietAfter (internal/protocol/reader/lasts.go) goes through every gateway of the shard, under the lock that the applier needs
for each batch. So each second costs the number of consumers times the number of gateways.

--control  the log has 20,000 gateways"""
import asyncio, resource

from bench import *

count = int(os.environ.get("COUNT", 20_000 if "--control" in sys.argv else 2_000_000))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(1)
v = c[0]
v.data = pathlib.Path("/dev/shm/data")  # so that no sync takes time
v.configure(data=str(v.data))
c.found()
key = base64.b64encode(public_bytes(c.secret)).decode()
for first in range(0, count, 1_000_000):
    (ROOT / "gateways.csv").write_text("name,public_key\n" + "".join(f"g{n},{key}\n" for n in range(first, min(first + 1_000_000, count))))
    c.must("gateway", "import", ROOT / "gateways.csv", "--yes", timeout=900)
for n in range(256):
    c.must("consumer", "add", f"c{n}", "--shards", 16)


async def connect():
    reader, writer = await asyncio.open_connection(v.host, v.port)

    async def call(path, body=None):
        text = json.dumps(body) if body else ""
        writer.write(f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        return int(head[9:12]), json.loads(await reader.readexactly(int(head.split(b"content-length: ")[1].split()[0])))
    return call


def signed(name):
    id = new_id()
    signature = c.secret.sign(b"weir-write-v1\0" + c.log_id.bytes + bytes([len(name)]) + name.encode() + id.bytes + b"x")
    return {"gateway": name, "id": str(id), "payload": "eA==", "signature": base64.b64encode(signature).decode()}


cursor, holding, answers = None, set(), collections.Counter()


async def work(consumer, shard):
    await asyncio.sleep(random.random())
    call, name = await connect(), {"consumer": consumer, "shard": shard}
    while True:
        code, lease = await call("/v1/consumers/claim", name | {"worker": "w"})
        while code == 200:
            holding.add((consumer, shard))
            await asyncio.sleep(1)
            saved, answer = await call("/v1/consumers/save", name | {"epoch": 1, "fence": lease["fence"], "cursor": cursor or lease["cursor"]})
            answers[answer.get("reason", "saved")] += 1
            code = 409 if saved == 409 else 200
        await asyncio.sleep(1)


async def main():
    global cursor
    call, waits = await connect(), []
    need_pace((await call("/v1/write", signed(f"g{count - 1}")))[0] == 200, "a plain write failed")
    workers = [asyncio.create_task(work(f"c{n}", shard)) for n in range(256) for shard in range(16)]
    deadline = time.monotonic() + 60
    while len(holding) < len(workers):
        need_pace(time.monotonic() < deadline, "the workers did not get their shards")
        await asyncio.sleep(0.1)
    answers.clear()
    end = time.monotonic() + 15
    while (began := time.monotonic()) < end:
        answer = (await call("/v1/write", signed(f"g{random.randrange(count)}")))[1]
        answers[answer.get("outcome")] += 1
        if "position" in answer:
            cursor = (await asyncio.to_thread(v.call, f"/v1/records?from={answer['position']}"))[1].get("cursor", cursor)
        waits.append(time.monotonic() - began)
        await asyncio.sleep(0.05)
    return sorted(waits)


try:
    waits = asyncio.run(main())
except (OSError, asyncio.IncompleteReadError) as error:
    need_pace(False, f"a connection ended: {error!r}")
figure = f"with {count:,} gateways a write and its reading back took {waits[len(waits) // 2] * 1000:.0f} ms at the median and {waits[-1] * 1000:.0f} at most, and the answers were {dict(answers)}"
want(answers["fenced"] < 100 and waits[len(waits) // 2] < 0.3, figure)
finish(figure)
