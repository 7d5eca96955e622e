#!/usr/bin/env python3
"""Reads a log over HTTP, and checks the signature of each record or bundle, as docs/bundles.md says.

    weir gateway list --json > gateways.jsonl
    WEIR_TOKEN=$(weir token add audit) python3 verify.py http://127.0.0.1:7401 gateways.jsonl

It needs the package cryptography.
"""
import base64
import hashlib
import itertools
import json
import os
import sys
import urllib.parse
import urllib.request
import uuid

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes


def get(url):
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + os.environ["WEIR_TOKEN"]})
    with urllib.request.urlopen(request, timeout=30) as answer:
        return json.load(answer)


def read(endpoint):
    page = get(endpoint + "/v1/records")
    yield from page["records"]
    while page["next"] <= page["last"]:
        page = get(endpoint + "/v1/records?cursor=" + urllib.parse.quote(page["cursor"]))
        yield from page["records"]


def content(record):
    return uuid.UUID(record["id"]).bytes + base64.b64decode(record.get("payload", ""))


def root(leaves):
    if len(leaves) == 1:
        return hashlib.sha256(b"\0" + leaves[0]).digest()
    k = 1 << (len(leaves) - 1).bit_length() - 1
    return hashlib.sha256(b"\1" + root(leaves[:k]) + root(leaves[k:])).digest()


def signed_bundle(who, records):
    first = records[0]
    if len(records) != first["bundle"]["count"]:
        raise ValueError("the bundle is cut short")
    aes = Cipher(algorithms.AES(base64.b64decode(first["bundle"]["seed"])), modes.ECB()).encryptor()
    leaves = []
    for index, record in enumerate(records):
        if record.get("bundle") != {**first["bundle"], "index": index} or record["position"] != first["position"] + index:
            raise ValueError(f"the record at {record['position']} is out of place")
        if any(record[field] != first[field] for field in ("gateway", "key_version", "signature")):
            raise ValueError(f"the record at {record['position']} is of another bundle")
        leaves.append(aes.update(index.to_bytes(16, "big")) + bytes([record.get("void", False)]) + content(record))
    return b"weir-bundle-v1\0" + who + len(records).to_bytes(4, "big") + root(leaves)


def verify(log_id, keys, records):
    """Returns how many records and bundles it checked, or exits at the first that fails."""
    records, count, bundles = iter(records), 0, 0
    for first in records:
        name = first["gateway"].encode()
        who = log_id.bytes + bytes([len(name)]) + name
        try:
            if "bundle" in first:
                group = [first, *itertools.islice(records, first["bundle"]["count"] - 1)]
                signed, count, bundles = signed_bundle(who, group), count + len(group), bundles + 1
            else:
                signed, count = (b"weir-void-v1\0" if first.get("void") else b"weir-write-v1\0") + who + content(first), count + 1
            keys[first["gateway"], first["key_version"]].verify(base64.b64decode(first["signature"]), signed)
        except (ValueError, KeyError, InvalidSignature) as error:
            sys.exit(f"position {first['position']} does not verify: {error!r}")
    return count, bundles


def main(endpoint, gateways):
    with open(gateways) as lines:
        keys = {(gateway["name"], version): Ed25519PublicKey.from_public_bytes(base64.b64decode(key))
                for gateway in map(json.loads, lines) for version, key in enumerate(gateway["keys"], 1)}
    count, bundles = verify(uuid.UUID(get(endpoint + "/v1/info")["log_id"]), keys, read(endpoint))
    print(f"{count} records verify, with {bundles} bundles among them")


if __name__ == "__main__":
    main(*sys.argv[1:])
