"""Gets more late answers, and closes more streams, than a shard keeps at hand. Then it retries."""

import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from .diary import Diary
from .plan import SECOND, Experiment, now, sleep_until
from .run import together
from .servers import Servers
from .wire import ACK, CLOSE, CLOSED, SEND, Link, batch

CLUSTER = "tardy"
# An answer names each experiment, so long names make 5 MB of answers from few batches.
NAMES = [letter * 120 for letter in "abcd"]
BATCHES, STREAMS, BATCH_BYTES = 12_000, 1_300, 128
Answers = dict[int, list[Any]]


class Lateness:
    def __init__(self, servers: Servers, diary: Diary) -> None:
        self.servers, self.diary = servers, diary
        self.expect = partial(diary.expect, "late_answers")
        self.streams: dict[str, int] = {}  # How many batches each has sent.

    def row(self, seq: int) -> tuple[int, int]:
        """A batch's time and count. The experiments end one by one, and the last batches are in none."""
        return self.start + 1000 + seq * 14 * SECOND // BATCHES, 1 + seq % 7

    def due(self, batches: int) -> Answers:
        answers = {}
        for seq in range(batches):
            at, count = self.row(seq)
            if late := {n: count for i, n in enumerate(NAMES) if at < self.start + (6 + 2 * i) * SECOND}:
                answers[seq] = [count, late, []]
        return answers

    def send(self, stream: str, batches: int, seq: int = 0) -> Answers:
        """Sends from `seq` on, calling again whenever it is turned away, and closes the stream."""
        answers: Answers = {}
        for _ in range(50):
            link = Link(self.servers, random.choice(self.servers.names))
            link.hello(self.servers.api.config.node_token, CLUSTER, stream, unanswered_seq=seq)
            sent, credit_bytes = seq, 32 * 1024
            while seq < batches:
                if sent <= seq:
                    for each in range(seq, sent := min(seq + credit_bytes // BATCH_BYTES, batches)):
                        at, count = self.row(each)
                        link.send(SEND, batch(stream, each, at, [], at, count=count), 0, False)
                if (ack := link.receive(ACK))[0] != ACK:
                    break
                answers |= {late[0]: late[1:] for late in ack[3]}
                seq, credit_bytes = max(seq, ack[1]), ack[2]
            if seq >= batches:
                link.send(CLOSE, None)
            closed = seq >= batches and link.receive(CLOSED)[0] == CLOSED
            link.hang_up()
            if closed:
                return answers
        raise RuntimeError(f"The stream {stream} never got past batch {seq} of {batches}.")

    def judge(self, what: str, stream: str, seq: int = 0) -> None:
        got, due = self.send(stream, self.streams[stream], seq), self.due(self.streams[stream])
        wrong = [each for each in range(seq, self.streams[stream]) if got.get(each) != due.get(each)]
        if wrong or self.streams[stream] > 1:
            self.expect(f"{what} from batch {seq} of {stream}: wrong answers", wrong[:5], [])

    def deliver(self) -> None:
        self.start = (now() // SECOND + 8) * SECOND
        texts = [
            Experiment(n, 1, 4, 600, (CLUSTER,)).toml(self.start, 6 + 2 * i, 1) for i, n in enumerate(NAMES)
        ]
        together(self.diary, *(partial(self.servers.ask, "create", "-", stdin=text) for text in texts))
        self.send(f"{random.getrandbits(128):032x}", 0)
        sleep_until(self.start + 15 * SECOND)
        for name in NAMES:
            self.expect(
                "blocks that wait", self.servers.get("s1", f"experiments/{name}/waiting")["blocks"], []
            )
        self.streams = {f"{random.getrandbits(128):032x}": 1 if i else BATCHES for i in range(STREAMS)}
        first, *others = self.streams
        self.judge("a first delivery", first)
        with ThreadPoolExecutor(80) as pool:
            list(pool.map(partial(self.judge, "a first delivery"), others))
        self.judge("a retry", first, BATCHES // 3)

    def retry(self) -> None:
        first, *others = self.streams
        for seq in (0, BATCHES // 2):
            self.judge("a retry after a restart", first, seq)
        with ThreadPoolExecutor(20) as pool:
            list(pool.map(partial(self.judge, "a retry after a restart"), others[::10]))
        due: Counter[str] = Counter()
        for batches in self.streams.values():
            for _, late, _ in self.due(batches).values():
                due.update(late)
        for name in NAMES:
            seals = self.servers.ask("blocks", name)
            got = [sum(seal["late"] for seal in seals), sum(sum(seal["counts"].values()) for seal in seals)]
            self.expect("measurements beside the seals, and in them", got, [due[name], 0])
