"""An address that can move: each new call goes to the port that the file `leads-to` names."""

import asyncio
import sys
from contextlib import suppress
from pathlib import Path

from verification.promise_check.balancer import copy


async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", leads_to())
        await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))
    writer.close()


def leads_to() -> int:
    return int(Path("leads-to").read_text())


async def serve(port: int) -> None:
    await (await asyncio.start_server(relay, port=port)).serve_forever()


if __name__ == "__main__":
    asyncio.run(serve(int(sys.argv[1])))
