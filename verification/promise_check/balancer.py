"""A plain TCP load balancer: each call goes to the next server that takes it. Arguments: PORT ADDRESS..."""

import asyncio
import sys
from contextlib import suppress
from itertools import cycle, islice


async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
    writer.close()


async def balance(port: int, addresses: list[str]) -> None:
    turns = cycle(address.split(":") for address in addresses)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        for host, far_port in list(islice(turns, len(addresses) + 1)):  # One more, so that the first rotates.
            with suppress(OSError):
                far_reader, far_writer = await asyncio.open_connection(host, int(far_port))
                await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))
                break
        writer.close()

    await (await asyncio.start_server(serve, port=port, backlog=4096)).serve_forever()


if __name__ == "__main__":
    asyncio.run(balance(int(sys.argv[1]), sys.argv[2:]))
