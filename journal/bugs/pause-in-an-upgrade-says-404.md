# In an upgrade, `pause` said only "404: Not Found", and took effect later

## Found by

A model tester of leads.

## How it showed

With some servers still on 0.7.0, `pause --all` gave that error and stopped nothing. Once the last was upgraded, the run was paused.

## Cause

The command took an old server's 404 as final, though an upgraded server had kept the pause.

## Fix

A stop goes on to the other servers if one lacks its route. So the command says that the pause is held and not committed, which server is in the way, and what may be on treatment. Servers of 0.8.0 can pause, so this release's own upgrade does not meet it.

## Test

`test_a_server_that_has_no_such_route_does_not_speak_for_one_that_holds_the_stop`
