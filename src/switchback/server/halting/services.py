"""Events for Slack and PagerDuty, which Apprise sends.

Apprise takes most of a second and 50 MB to load, and blocks while it sends. So each message gets a process of
its own, and no server's process ever imports it. The address is a secret, and goes by standard input.

A channel gets every event. A pager gets only harm that Switchback found by itself, as one incident for each
experiment, which is resolved if treatment resumes.
"""

import asyncio
import html
import sys
from typing import Literal

import msgspec

from switchback.server.halting.events import WebhookEvent
from switchback.service.processes import end

COMMAND = [sys.executable, "-m", "switchback.service.apprise_call"]
_PAGER_CHARACTERS = 1024
_AT_ONCE = asyncio.Semaphore(4)
_TURN_SHARE = 0.8
"""Of the timeout, to wait for a turn. A sender that gets one has all of it, and ends within its claim."""

Tone = Literal["info", "success", "warning", "failure"]


async def send(address: str, event: WebhookEvent, timeout_s: float) -> str:
    """What went wrong, if anything."""
    text, tone, options = html.unescape(event.text), _tone(event), {"image": "no"}
    if address.startswith("pagerduty:"):
        if not (event.event in ("suspended", "halted", "resumed") and event.by == "switchback"):
            return ""
        if event.event == "resumed" and event.trip:
            return ""  # Another suspension goes on.
        text = text.removesuffix(f" {event.page}")[:_PAGER_CHARACTERS]
        options |= {"action": "map", "dedup": f"switchback/{event.experiment}", "click": event.page}
        options |= {"source": "switchback", "component": event.experiment}
    call = msgspec.json.encode({"address": address, "options": options, "text": text, "tone": tone})
    try:
        async with asyncio.timeout(timeout_s * _TURN_SHARE) as limit, _AT_ONCE:
            limit.reschedule(asyncio.get_running_loop().time() + timeout_s)
            quiet = asyncio.subprocess.DEVNULL
            child = await asyncio.create_subprocess_exec(
                *COMMAND, stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, stderr=quiet
            )
            try:
                said, _ = await child.communicate(call)
            finally:
                await end(child, 0.1)
    except OSError as error:  # A timeout is one.
        return type(error).__name__
    return "" if child.returncode == 0 else said.decode().strip() or f"exit status {child.returncode}"


def _tone(event: WebhookEvent) -> Tone:
    if event.event in ("resumed", "on_control") or event.may_ship:
        return "success"
    if event.event == "halted" and event.by == "switchback":
        return "failure"
    return "warning" if event.event in ("suspended", "paused", "halted") else "info"
