# A team's halt exited with 0 over another team's treatment

## Found by

A model tester of pauses, halts and credentials.

## How it showed

A team halted a shared experiment while another team's `on_flip` was stuck on treatment. It exited with 0, and an admin's `halt` with 1.

## Cause

The reports were cut down to the team's clusters before anything was judged.

## Fix

The reading is made for the whole install, and [the scope only hides names](../one-reading-of-a-stop.md). `status` and the page go by the same.

## Test

`test_a_halt_is_unconfirmed_for_every_team_until_all_is_on_control`
