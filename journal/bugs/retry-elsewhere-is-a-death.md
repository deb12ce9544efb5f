# A retry to another agent counts as a death

## Found by

A model tester of the newest code.

## How it showed

A client sent one call again to a second agent, as the manual allows. That agent named it dead 15 s later.

## Cause

Any call enrols its client, and no agent knows what another has heard.

## Fix

None yet. Enrolling only on a second call would miss a crash after the first, and fail on two retries. Agents would have to report their clients' signs of life, for the ledger to judge.
But names need only be distinct at one agent, so a live `web` on one machine would then excuse a dead one on another. A false death errs towards withholding, and that would not.

## Test

`test_one_retry_to_another_agent_is_no_death`, which is expected to fail.
