# A retry to another agent counts as a death

## Found by

A model tester of the newest code.

## How it showed

A client sent one call again to a second agent, as the manual allows. That agent named it dead 15 s later.

## Cause

Any call enrols its client, and no agent knows what another has heard.

## Fix

A signed stamp now says that its agent watches the client that asked for it. A client whose calls all have such stamps is a guest: blocks wait for it, but its silence is no death.
An agent never says that of its own guest, so two agents cannot each leave a client to the other.

A stamp that was given to no name says which agent gave it out. At any other agent its client is a guest too, but nobody is known to watch it, so its block is `unwatched`.
A client that always asks at one agent and records at another must therefore give `client` to both.

Enrolling only on a second call would miss a crash after the first, and fail on two retries. Or agents could report their clients' signs of life, for the ledger to judge.
But names need only be distinct at one agent, so a live `web` on one machine would then excuse a dead one on another. A false death errs towards withholding, and that would not.

## Test

`test_one_retry_to_another_agent_is_no_death` and `test_the_second_agent_tells_of_a_death_that_the_first_may_not`.
