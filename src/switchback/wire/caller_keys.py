"""The key with which a node signs its baggage before it has a grant.

It follows from what the servers store of the node's token, so they can give it to the cluster's other nodes.
"""

import hashlib


def token_hash(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def caller_key(cluster: str, sha256: str) -> bytes:
    return hashlib.sha256(f"switchback caller key {cluster} {sha256}".encode()).digest()[:16]
