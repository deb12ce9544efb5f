# After an upgrade, a repeated alert undid a resume

## Found by

A model tester of the fixes to pauses.

## How it showed

An alert paused a run under 0.8.0, and an admin resumed it. After the upgrade, the repeat of that alert paused it again.

## Cause

A pause of 0.8.0 lists no alerts, and its id was made in another way.

## Fix

For each alert that fires, the server works out the id that 0.8.0 gave it. If the history has that pause, that alert and those that began no later are not new. If that alert has ended, or the notification leaves alerts out, it pauses once more, which is the safe side. Going by the pause's time alone would have swallowed the alerts of other groups.

## Test

`test_an_alert_that_paused_under_0_8_does_not_pause_again`, in `tests/schedule/test_pauses_later.py`
