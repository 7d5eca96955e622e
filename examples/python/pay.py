"""Hands one transfer to `weir outbox`, and waits until it is in the log.

    python3 pay.py http://127.0.0.1:8400 outbox/token sale-1042 2027-01-31T09:30:00Z '{"from": "ann", "to": "shop-17", "cents": 1250}'

The time is that at which the sale was created, in whole milliseconds. Running it again with
the same reference and time, even at another outbox, never makes a second transfer.
"""

import http.client
import json
import sys
import time
from pathlib import Path
from urllib.parse import quote, urlsplit


def put(address, token_file, created, path, payload, repeated):
    """Asks until the outbox gives an answer that asking again would not change."""
    while True:
        connection = http.client.HTTPConnection(urlsplit(address).netloc, timeout=40)
        try:
            token = token_file.read_text().strip()  # which may have changed since the last try
            connection.request("PUT", path, payload, {"Authorization": "Bearer " + token, "Weir-Created": created})
            response = connection.getresponse()
            text = response.read()
            if response.status in (200, 202):
                return json.loads(text)
            # A 401 says nothing of an earlier try, which may have been stored.
            if 400 <= response.status < 500 and not (response.status == 401 and repeated):
                sys.exit(text.decode(errors="replace"))
            print("will try again after status", response.status, file=sys.stderr)  # which may be a load balancer's
        except (OSError, http.client.HTTPException) as error:
            print("will try again:", error, file=sys.stderr)
        finally:
            connection.close()
        repeated = True
        time.sleep(1)


def main(address, token_file, reference, created, payload):
    token_file = Path(token_file)
    token_file.read_text()  # a wrong path fails now, and is not tried for ever
    path = "/v1/outbox/" + quote(reference, safe="")

    # Once this returns, the transfer is on the outbox's disk, and a till could serve its next customer.
    transfer = put(address, token_file, created, path, payload.encode(), repeated=False)

    # Asking by another PUT works even if that disk has been lost meanwhile.
    while transfer["state"] != "committed":
        transfer = put(address, token_file, created, path + "?wait=30s", payload.encode(), repeated=True)
    print("committed at position", transfer["position"])


if __name__ == "__main__":
    if len(sys.argv) != 6:
        sys.exit(__doc__)
    main(*sys.argv[1:])
