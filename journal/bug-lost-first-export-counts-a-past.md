# An observed counter's past was included if its first export was lost

## Found by

A model tester of the fixes. 0.4.0 has it too.

## How it showed

A Python reporter started while its agent was restarting. A block had 50,100 lookups for 100, or 5,000,100 after 33 s away, and nothing was named.

## Cause

A Python series earned trust by its age: 10 for each millisecond, and any amount at 30 s. That holds only in the first export that has it.

## Fix

The OTLP port notes when it may last have missed an export: at its start, when it refused one for want of a server, and before it looked
for a new name. A cumulative Python series that began before then needs the next export to bear out more than 1,000. So does one in a
process's first export that came by a Collector or a proxy, whose losses the agent cannot see.

The cost is that a real first burst in those cases is named and not counted, as it already was for other languages.

## What is still open

An export that an SDK sends straight to a listening agent can be lost on the way. The next one has the bytes of a healthy first burst.
Holding every Python process to 1,000 would drop those bursts. Comparing the series' age with the interval was considered, but the two
cases differ only by the time that an export takes. A later series whose first export a Collector loses is trusted by its age too.

## Test

`test_an_observed_counter_brings_no_past_though_its_first_export_was_lost` in `tests/agent/series/test_first_values.py`, whose cases
"on the way" are expected to fail, and `test_a_large_first_value_is_named_if_the_port_may_have_missed_an_export` in `test_outages.py`.
