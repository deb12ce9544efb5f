"""`apprise_call`, with Slack and PagerDuty moved to the loopback address that is its argument."""

import sys

from apprise.plugins import pagerduty, slack

from switchback.service import apprise_call


def only_loopback(event, arguments):
    if event == "socket.getaddrinfo" and arguments[0] != "127.0.0.1":
        raise RuntimeError(f"{arguments[0]} is not on loopback")


if __name__ == "__main__":
    sys.addaudithook(only_loopback)
    slack.NotifySlack.webhook_url = slack.NotifySlack.api_url = sys.argv[1]
    pagerduty.PAGERDUTY_API_LOOKUP.update(dict.fromkeys(pagerduty.PAGERDUTY_API_LOOKUP, sys.argv[1]))
    apprise_call.main()
