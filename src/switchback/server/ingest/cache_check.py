"""Asking a cluster's agents whether their caches could run an experiment.

The question goes out with the agents' grants, and each answer comes back as part of its cache's state.
"""

import asyncio
import contextlib
from collections.abc import Collection

from switchback.ledger.caches import Caches
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.wire.vouch import CacheFinding, CacheQuestion

ANSWER_TIMEOUT_S = 7.0
"""An agent may be in the middle of a call to its cache, and then makes two more."""
_POLL_S = 0.05
_NO_AGENT = "It has no agent. Start one, or retire it."
_NO_ANSWER = "Its agent gave no answer. It may be busy, or of a release before 0.3.0."


async def check_caches(shard: OwnedShard, question: CacheQuestion) -> list[CacheFinding]:
    """`shard` is its cluster's first, which has all the agents."""
    async with shard.asking(question):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                while any(each.problem == _NO_ANSWER for each in _findings(*shard.caches(), question)):
                    await asyncio.sleep(_POLL_S)
        return _findings(*shard.caches(), question)


def _findings(caches: Caches, agents: Collection[str], question: CacheQuestion) -> list[CacheFinding]:
    found = []
    for name, cache in sorted(caches.known.items()):
        answer = cache.state and cache.state.answer
        if answer and answer.question == question.id:
            found.append(CacheFinding(name, answer.settings, answer.problem))
        elif cache.retired_us is None:
            found.append(CacheFinding(name, (), _NO_ANSWER if name in agents else _NO_AGENT))
    return found
