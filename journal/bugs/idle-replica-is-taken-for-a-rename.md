# An idle replica, or a second service, is taken for a rename

## Found by

A model tester of the clients and connectors.

## How it showed

A spare replica joined a run, and its page had no histogram yet. In another run, two services with no job shared a latency, and only one had a cache.
Both sound runs were withheld "as after a deploy that renames", where 0.8.0 shipped them.

## Cause

A process was held to a name that it never had, with no sign that it did the work that the name counts.

## Fix

The agent [reads the rest of a scraped page](../names-that-kin-have.md#a-process-that-never-had-the-name), where a rename leaves that work in another name.

## Test

`test_a_new_replica_without_the_names_is_held_to_them_only_if_it_works` and `test_a_service_with_no_job_is_held_to_a_name_only_if_another_stands_in_its_place`.
