"""Hands one transfer to `weir outbox`, and waits until it is in the log.

    python3 pay.py http://127.0.0.1:8400 outbox/token sale-1042 '{"from": "ann", "to": "shop-17", "cents": 1250}'

Running it again, even after killing it, never makes a second transfer.
"""

import http.client
import json
import sys
import time
from pathlib import Path
from urllib.parse import quote, urlsplit


def call(address, token, method, path, body=None):
    """Asks until the outbox gives an answer that asking again would not change."""
    while True:
        connection = http.client.HTTPConnection(urlsplit(address).netloc, timeout=40)
        try:
            connection.request(method, path, body, {"Authorization": "Bearer " + token})
            response = connection.getresponse()
            answer = json.load(response)
            if response.status < 300:
                return answer
            if response.status != 503:  # 503 means that it is full, or stopping
                sys.exit(f"{answer['reason']}: {answer['message']}")
            print("will try again:", answer["message"], file=sys.stderr)
        except (OSError, http.client.HTTPException) as error:
            print("will try again:", error, file=sys.stderr)
        finally:
            connection.close()
        time.sleep(1)


def main(address, token_file, reference, payload):
    token = Path(token_file).read_text().strip()
    path = "/v1/outbox/" + quote(reference, safe="")

    # Once this returns, the transfer is safe, and a till could serve its next customer.
    transfer = call(address, token, "PUT", path, payload.encode())

    while transfer["state"] == "waiting":
        transfer = call(address, token, "GET", path + "?wait=30s")
    if transfer["state"] != "committed":
        sys.exit(f"the transfer is {transfer['state']}")
    print("committed at position", transfer["position"])


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
