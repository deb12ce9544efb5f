# The webhook missed a new alert, and repeated an old one

## Found by

A model tester of pauses, halts and credentials.

## How it showed

A new alert paused nothing if its group had a later one. When the latest alert ended, the next one paused again, which undid `resume`.

## Cause

A notification's pause was named after its latest alert alone.

## Fix

A pause remembers its alerts, and a notification pauses if any is new. Alerts that Alertmanager leaves out are counted.

## Test

`test_a_new_alert_pauses`, `test_an_alert_that_ends_does_not_undo_a_resume`, `test_alerts_that_a_notification_leaves_out_pause_once`
