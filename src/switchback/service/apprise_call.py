"""Sends one message through Apprise, and ends. `server.halting.services` starts it."""

import json
import sys
from urllib.parse import quote, urlencode

import apprise


def main() -> None:
    call = json.load(sys.stdin)
    base, _, own = call["address"].partition("?")
    sender = apprise.Apprise(
        asset=apprise.AppriseAsset(app_id="Switchback", app_desc="Switchback", app_url="")
    )
    # Of two values for one option the last holds, so the user's own come last.
    if not sender.add(f"{base}?{urlencode(call['options'], quote_via=quote)}&{own}"):
        print("Apprise cannot read the address")
        sys.exit(1)
    if not sender.notify(call["text"], notify_type=call["tone"], body_format=apprise.NotifyFormat.TEXT):
        print("the service refused it, or did not answer")
        sys.exit(1)


if __name__ == "__main__":
    main()
