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
