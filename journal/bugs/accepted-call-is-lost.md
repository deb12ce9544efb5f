# A call that got 202 could be lost

## Found by

A model tester of suspected losses. The power cut was in the manual.

## How it showed

Two clients of different agents chose one id. Both got 202, and one call was dropped. A call could also vanish in a power cut, while its retry was called a duplicate.

## Cause

The owner took the same id for the same call, though it knew that their measurements differed. The agent synced its receipt, and not its spool.

## Fix

Calls whose measurements differ are both kept. The agent syncs the spool before it answers, which costs one more sync for each cut. In three alternate runs on a loaded machine, a call took
8.4, 3.9 and 4.3 ms before, and 6.0, 4.3 and 4.8 ms after. An unsure receipt stands only if its batch is in the spool, now after a reboot too. No real power cut was tried.

A sync that failed was at first only logged, and the call still got 202. Now every call gets 503 until the servers have what that sync should have saved
(`test_a_call_whose_sync_fails_gets_no_202_until_a_server_has_it`).

**Still open:** a retry that comes after 57,000 other calls of its cluster, to another agent, counts twice. Its seal names it as uncertain.

## Test

`test_a_call_is_known_by_its_bytes_or_its_id`, `test_a_call_is_synced_before_it_is_answered`. The open part is `test_an_old_retry_counts_once`, which is expected to fail.
