"""The service in each pod. A search computes for 8 ms, then calls a supplier on one of $POOL lines."""

import asyncio
import os
import random
import signal
import sys
import time
from contextlib import closing

COMPUTE_S, DRAIN_S = 0.008, 0.5


async def main(supplier_s: float) -> None:
    pool, stop = asyncio.Semaphore(int(os.environ["POOL"])), asyncio.Event()

    async def search(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            until_s = time.process_time() + COMPUTE_S
            while time.process_time() < until_s:
                pass
            async with pool:
                await asyncio.sleep(supplier_s * random.lognormvariate(0, 0.2))
            writer.write(b"HTTP/1.0 204 No Content\r\n\r\n")

    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    server = await asyncio.start_server(search, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], flush=True)
    await stop.wait()
    await asyncio.sleep(DRAIN_S)
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})


if __name__ == "__main__":
    asyncio.run(main(float(sys.argv[1])))
