"""Two senders continue one stream with different batches, as a process and its clone would."""

import random
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from zlib import crc32

from .diary import Diary
from .plan import SECOND, Experiment, now, sleep_until
from .servers import Servers
from .wire import ACK, CLOSE, CLOSED, REFUSE, SEND, Link, batch

CLONED = Experiment("cloned", 2, 4, 600, ("cloned",))
STREAMS, SHARED, OWN = 24, 2, 4
COUNTS = (1, 100, 10_000)  # Of a shared batch, and of each clone's own. So a total tells whose were counted.


class Clones:
    def __init__(self, servers: Servers, diary: Diary) -> None:
        self.servers, self.expect = servers, partial(diary.expect, "clones")

    def chain(self, stream: str, own_count: int) -> list[bytes]:
        batches: list[bytes] = []
        for seq in range(SHARED + OWN):
            count, follows = own_count if seq >= SHARED else COUNTS[0], crc32(batches[-1]) if seq else None
            batches.append(batch(stream, seq, self.at, [], self.at, count=count, follows=follows))
        return batches

    def speak(self, stream: str, batches: list[bytes]) -> int:
        """How many of its batches it may take for acknowledged, by the rules of the wire protocol."""
        sums, answered = [None, *map(crc32, batches)], 0
        for _ in range(40):
            link = Link(self.servers, random.choice(self.servers.names))
            link.hello(self.servers.api.config.node_token, CLONED.name, stream, unanswered_seq=answered)
            for seq in range(answered, len(batches)):
                link.send(SEND, batches[seq], 0, False, sums[seq])
                time.sleep(random.random() / 5)
            while answered < len(batches) and (answer := link.receive(ACK))[0] == ACK:
                if answer[1] > len(batches) or answer[4] not in (None, sums[answer[1]]):
                    answer = [REFUSE, "forked"]
                    break
                answered = max(answered, answer[1])
            link.hang_up()
            if answered == len(batches) or answer[:2] == [REFUSE, "forked"]:
                break
            time.sleep(random.random())
        return answered

    def race(self, stream: str) -> int:
        """Returns how many measurements were acknowledged."""
        chains = [self.chain(stream, count) for count in COUNTS[1:]]
        self.speak(stream, chains[0][:SHARED])
        with ThreadPoolExecutor(len(chains)) as pool:
            own = [max(0, answered - SHARED) for answered in pool.map(partial(self.speak, stream), chains)]
        self.expect("each clone's own batches that were acknowledged", sorted(own), [0, OWN])
        link = Link(self.servers, random.choice(self.servers.names))
        link.hello(self.servers.api.config.node_token, CLONED.name, stream, SHARED + OWN)
        link.send(CLOSE, None)
        link.receive(CLOSED)
        link.hang_up()
        return SHARED * COUNTS[0] + own[0] * COUNTS[1] + own[1] * COUNTS[2]

    def deliver(self) -> None:
        """One more stream holds the block open meanwhile."""
        start = now() + 8 * SECOND
        self.at = start + SECOND
        self.servers.ask("create", "-", stdin=CLONED.toml(start, 4, 1))
        self.speak(holder := secrets.token_hex(16), [batch(holder, 0, start - SECOND, [], start - SECOND)])
        sleep_until(self.at)
        with ThreadPoolExecutor(STREAMS) as pool:
            self.acknowledged = sum(pool.map(self.race, [secrets.token_hex(16) for _ in range(STREAMS)]))
        self.servers.ask("mark", CLONED.name, holder, "--gone")

    def count(self) -> None:
        seal = self.servers.ask("blocks", CLONED.name)[0]
        self.expect("sealed, and late", [sum(seal["counts"].values()), seal["late"]], [self.acknowledged, 0])
