# What a rebuild must prove

## Problem

Model testers made `rebuild` exit with 0 after it had dropped seals, sealed blocks again, taken an abandoned history, and revived a revoked token.
Each time it had guessed a missing fact: that the last step left was a log's end, that the latest history was the right one, that a frame which
it could not read did not matter, or that the time was past every revision.

## Decision

The packs are searched for evidence (`backup/found_copies.py`, `found_links.py` and `log_ends.py`). `backup/histories.py` chooses the history, and [one function](one-beginning.md) works out
the revisions and the horizons. Evidence of a hole or a conflict is a doubt, and any doubt makes the command refuse.

## Missing a copy of the metadata

No log names a copy, so nothing missed one.

| Option | Outcome |
|---|---|
| Chain the copies | Not built. The copy that matters most is the last, and nothing follows it. |
| Store a receipt after each copy | Not built. A second copy is as likely to last as a receipt, and mends the loss instead of only showing it. |
| Take any unreadable bytes in a kept pack for a doubt | Not built. A power cut tears writes that were never acknowledged, so sound installs would be refused for good. |
| **Store each copy in two packs. Doubt only bytes that a disk once listed as good. A server that finds such damage copies everything again, and lists the damage** | Chosen. |

It costs a second write for each copy, beside the first, and one more open pack on each server. A change can still be lost in silence if both of its packs lose it, on every
server, and no index lists those bytes. An index is saved every 15 s or so. In a bucket, both objects must have been deleted.

Damage that no server had noticed needs `--accept-loss` even if it held only an old seal or an orphan, since nothing can say what it held. That costs the unsealed blocks.

## Two histories

"Take the history that wrote last" would mend the reported case, but not an `init` just before the rebuild, which writes last and is empty. Both look like an install that was
begun again on purpose. Only the operator knows, so `rebuild` gained the option `--history`. Without it, a refusal would leave no way on but to delete objects by hand.
A rebuild replaces every history that had stopped before it, so the question comes once. In a bucket with a restore's folders, the kept packs of all folders are read to list the histories.

## Revisions

A new history begins one past the highest revision in the packs, or at the time. A margin of 10^9 was considered. It would put every young install ahead of the time,
and a later rollback counts on from the time, so its steps would no longer outrank the lost ones in a bucket.
