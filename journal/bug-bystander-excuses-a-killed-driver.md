# A driver of other settings excused a named cache that was killed

A model tester of the fixes to `on_flip` found it. A named cache's driver was killed 1 s before an experiment, which another node's `on_flip` ignored.
Then 785 of 1,308 included rows had the wrong arm. The verdict was withheld there, as nobody had applied the setting. An app that asks for the arm may lift that.

## Cause

`Drivers._presume_no_more` takes any driver's word that it ignores the experiment for the dead one's.

## Fix

It is open, and no fix was tried, for lack of time. Only a driver of the same name or place should speak for a cache's. The cache cases of
`test_a_driver_that_died_before_it_could_tell_is_missed_unless_another_ignores_the_experiment` assert today's rule, and must change with it.

## Tests

`test_a_driver_of_other_settings_does_not_excuse_a_named_cache_that_was_killed` in `tests/ledger/test_driver_places.py` is expected to fail.
