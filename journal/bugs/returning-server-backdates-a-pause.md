# A server that returned backdated a pause

## Found by

A model tester of pauses, halts and credentials.

## How it showed

A pause of 5 s reached only a server that then died. When it returned, the run counted as paused for 135 s, and had no verdict.

## Cause

A pause was taken to hold from when it was asked for, though no other server knew of it until it was stored.

## Fix

For the time before it was stored, the verdict goes by the seals. `history` says when a late one was stored.

## Test

`test_a_short_pause_that_no_seal_shows_does_not_hold_the_verdict_up`
