"""A validator has a small part of a core. Clients each send a write, shut down their sending side as `nc -N` does, and wait. Every one
must get an answer. With --control they leave that side open."""
from bench import *

COUNT = 900
cluster, wrapper = Cluster(1), one_core()
v = cluster[0]
v.start(*wrapper)
cluster.found()


def request():
    body = json.dumps(cluster.sign(new_id(), b"pay 12.50")).encode()
    return b"POST /v1/write HTTP/1.1\r\nHost: weir\r\nContent-Length: %d\r\n\r\n" % len(body) + body


def answered(link):
    try:
        answer = http.client.HTTPResponse(link)
        answer.begin()
        return bool(answer.read())
    except (OSError, http.client.HTTPException):
        return False


for _ in range(5):
    links = []
    for _ in range(COUNT):
        links.append(socket.create_connection((v.host, v.port), 30))
        links[-1].sendall(request())
    if not all(map(answered, links)):
        finish("the machine is too busy to answer the first requests")
    v.process.send_signal(signal.SIGSTOP)
    for link in links:
        link.sendall(request())
        if "--control" not in sys.argv:
            link.shutdown(socket.SHUT_WR)
    # As under a container's quota, it runs for moments, so that requests wait in its queue.
    for _ in range(8):
        v.process.send_signal(signal.SIGCONT)
        time.sleep(0.004)
        v.process.send_signal(signal.SIGSTOP)
        time.sleep(0.6)
    v.process.send_signal(signal.SIGCONT)
    unanswered = sum(not answered(link) for link in links)
    insist(not unanswered, f"{unanswered} of {COUNT} clients that waited for a busy validator got no answer")
    for link in links:
        link.close()
finish("every client got an answer")
