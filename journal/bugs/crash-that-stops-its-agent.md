# A client's crash was no death if its agent was restarted with it

## Found by

A model tester of the clients.

## How it showed

A supervisor restarted app and agent together after each of nine crashes under treatment. The seals had no death, and the change shipped.

## Cause

A death takes 15 s of silence, and an agent forgot its clients as it stopped.

## Fix

It leaves their names in its folder, and the next agent waits for them. A client that outlives its agent in a deploy, and so cannot say that it closes, now counts too.

No agent may follow, so one that stops also says that its clients went unwatched since it last heard them. That needed [format 6](../format-6.md).

## Test

`test_a_restarted_agent_tells_of_the_clients_that_do_not_come_back` and `test_an_agent_that_stops_for_good_does_not_vouch_for_a_client_that_may_have_died`.
