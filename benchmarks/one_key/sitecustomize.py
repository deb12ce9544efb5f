"""Another design: one etcd key for each owner, and commits that carry the heartbeat.

journal/fixed-costs.md says why it is not used. Any benchmark of a new local install with etcd runs it so:

    PYTHONPATH=$PWD/benchmarks/one_key python -m benchmarks.scale --row farepath

Its metadata is of no release's format. With ONE_KEY_ONLY=1, commits and heartbeats stay apart.
"""

import os
import sys

_words = sys.orig_argv[1:]
if any(word.startswith(("switchback.server", "benchmarks.")) for word in _words) and "door" not in _words:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    sys.path.append(os.path.dirname(os.path.dirname(os.path.dirname(__file__))))
    from benchmarks.one_key import owner_keys, riding

    if _words[1] == "switchback.server" and not os.environ.get("ONE_KEY_ONLY"):
        riding.install(role=(_words[3:] or ["main"])[0])
    owner_keys.install()
