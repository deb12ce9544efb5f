# A suspension did not reach a cluster whose home was down

## Found by

A model tester of ledgers and homes.

## How it showed

`status` said that every cluster was suspended, while one served 1,910 more requests on treatment. Its app could reach six healthy servers.

## Cause

Only an owner's grant carried a suspension, and that cluster had no owner.

## Fix

Doors tell a cluster with no working owner of its suspensions, by names that nodes take for pauses. Grants list those names as lifted, since they say by themselves what is suspended. So nodes of 0.8.0 obey too.

We did not tell every cluster so. A name takes a node off every candidate, and a healthy screen would have lost rows until its next grant.

## Test

`test_a_suspension_reaches_a_cluster_whose_home_is_down_and_ends_there_too`
