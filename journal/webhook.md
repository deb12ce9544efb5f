# The webhook

## Where its address lives

Chat services put the secret in the address. An experiment's versions are shown to every reader, exported, and chained by digest, so a
secret in one could never be taken back. A setting for the whole install would hide it, but teams want their own channels. So the address is
in the experiment file, and is stored beside the versions. That also lets it change at once, and after a halt, which is when a wrong one shows.

## Once, whichever server dies

Posting from the server that makes the halt loses the event if that server dies next. Posting from every server sends it three times. We
keep a small record for each experiment in the metadata store: what has been said, and what is still owed. The cause and its event go in one
compare-and-swap, and a sender claims each try there too. The longest-running server does the work only to save effort. Nothing goes wrong if two
believe that they are it.

A sender that dies between the answer and its note causes a repeat. No protocol avoids that, so events have an id.

## Verdicts with nobody asking

Results used to be worked out only on request. Doing that for each scrape on each server would repeat the analysis many times a minute. One server
now does it, at most every 15 seconds and only when there are new seals or late measurements. The others read its record.

Our live test first waited for a `verdict` event from an experiment of two days with a huge effect. None came in 90 seconds, because the verdict stayed
`undecided`. The test now waits for the end of a short experiment.

## Every change of state

A first user found that a pause, a resume and a start sent nothing, that `halted` did not say who, and that a verdict's event said "Keep it running" during a pause.
Each event is now derived from the experiment's record, by comparing it with what was last announced. So the code that pauses or halts knows nothing of events, and a
pause that came and went during an outage still gets both of its own. The comparison is skipped while the record, its state and the announcement are unchanged.

"All on control" cannot be derived so, since receipts are in the owners' memory. The announcer asks every server, as `halt` does, but only between a stop and its all-clear,
and only if there is a webhook. Its rests grow from half a second to 20 s.

A suspension's event was meant to have the measured values. Those come from an unsealed block, which the fifth promise forbids. It has the limit, the clusters and a link to the block instead.

## Slack and PagerDuty

| Option | Outcome |
|---|---|
| Apprise in the server's process | 0.69 s of CPU and a peak of 56 MB to load it and read two addresses, beside the heartbeat. |
| In the reader | It would keep that memory for a few messages a day, and events would stop whenever the reader does. |
| A process for each message | Chosen. It costs that 0.7 s each time, and nothing at rest. |
| Any address that Apprise knows | Refused. Slack's `template=` reads a file on the sender's machine, and a team's admin can set addresses. Two patterns are allowed. |

With one queue for all addresses, a dead chat channel would hold up the pager. So each address has its own place in the list. A pager gets only harm that the watch or a verdict found, under
one key for each experiment, since a start or a colleague's pause should wake nobody. Neither real service has been called: the tests move Apprise's addresses to loopback.
