# A scrape stayed at a name's old address

## Found by

Model testers of deployments.

## How it showed

After a blue-green deploy the agent read the idle old process, and a change that was 145% slower shipped.

## Cause

The name was looked up once, and the connection was kept.

## Fix

Each source has its own connections, and ends when its name leaves an address. Lists keep no connection.

## Test

`test_a_name_that_moves_is_followed_with_no_death` in `tests/contracts/sources/test_sources.py`.
