# A restore's memory grew with every commit

## Found by

A model tester of zones and large installs.

## How it showed

`restore` took 130 to 150 bytes for each segment of its backup, which would be 6 to 7 GB after two weeks of forty busy clusters.

## Cause

The check listed the place of every frame that it needed, so that the copy could be checked against them.

## Fix

The list now begins with each pack's good spans, and neighbours are joined as it grows. Joining alone would not do, since many logs interleave in a pack
and are checked a few at a time. It costs one more reading of the backup. Memory still grows with the number of packs, and on S3 each commit is one.

For one pack that 300 logs share, the list's peak was 5.4 MB with 40,000 segments, and 5.5 MB with 400,000. That is the room for reading a pack.
The tester's script still fails its limit of 8 MB: the command took 9 MB more for 26,000 more segments, and also for 41,000 more. It was not run on a larger real backup.

## Test

`tests/backup/test_memory.py`, where the one for packs is expected to fail.
