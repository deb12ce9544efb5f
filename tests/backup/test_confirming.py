"""A change that a rebuild would undo is not confirmed."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from switchback.errors import UnavailableError
from switchback.server.http.copying import once_copied
from verification.simulation.loop import simulated


async def hang():
    await asyncio.Event().wait()


failing_disks = pytest.mark.parametrize("fault", [UnavailableError("the disks are full"), hang])


async def answer_to(path, fault):
    async def change(request):
        return web.Response()

    (route,) = once_copied(Mock(copy_catalog=AsyncMock(side_effect=fault)), [web.post(path, change)])
    return await route.handler(None)


@failing_disks
@pytest.mark.parametrize("path", ["/v1/experiments/{name}/edit", "/v1/retention", "/v1/credentials"])
@simulated
async def test_an_edit_that_reached_no_pack_is_not_confirmed(path, fault):
    with pytest.raises(UnavailableError, match="in force"):
        await answer_to(path, fault)


@failing_disks
@pytest.mark.parametrize("path", ["/v1/experiments/{name}/halt", "/v1/pause", "/v1/alertmanager"])
@simulated
async def test_a_halt_waits_for_no_pack(path, fault):
    async with asyncio.timeout(0.001):
        assert (await answer_to(path, fault)).status == 200


@pytest.mark.parametrize(("path", "repeats"), [("", False), ("/{id}/rotate", False), ("/{id}/revoke", True)])
@simulated
async def test_a_command_that_would_make_another_token_is_not_to_be_run_again(path, repeats):
    with pytest.raises(UnavailableError) as raised:
        await answer_to("/v1/credentials" + path, hang)
    assert ("again" in str(raised.value), "new token works" in str(raised.value)) == (repeats, not repeats)
