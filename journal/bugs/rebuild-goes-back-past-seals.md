# A rebuild went back past published seals

## Found by

A model tester of the operator's tools.

## How it showed

A log's end was lost with the metadata, by a cut pack or a destroyed home. `rebuild --disks-are-current` exited with 0, and published blocks were sealed again or dropped.

## Cause

It took the last step that was left for the end, even if a copied head named a later one. It looked for later seals only if a home's disks were empty.

## Fix

It refuses if a seal, a receipt or a copied head lies past the end, if one shard of a cluster has a block open that is sealed, or if a recent pack has lost bytes. With `--accept-loss` the later seals are kept. A server that learns of a loss copies the heads at once. [The decision](../what-a-rebuild-proves.md) has the costs.

## Test

`test_whatever_the_raw_packs_lose_every_published_seal_stays`, `test_the_end_of_a_log_is_missed_though_it_sealed_nothing` and `test_a_lost_last_link_is_not_taken_for_one_that_was_never_committed` in `tests/backup/test_new_history.py`.
