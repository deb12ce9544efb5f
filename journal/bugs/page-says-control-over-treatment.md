# The page said that a cluster ran control while it was on treatment

## Found by

A model tester of the page, in Chromium.

## How it showed

With a node frozen on treatment, `pause` exited with 1, but its cell had control's colour. A paused block with no measurement was drawn as treatment. The warning lapsed for 13 s at the planned end, and the ended run was "paused now". A halted run showed a plain "Ship it". A silent node was called a missing metric, and a pause of 9 clusters in 24 read as one of all.

## Cause

The grid went by the schedule and by counts of measurements, and never by receipts. The first line knew only the seals.

## Fix

The grid takes the unconfirmed clusters from the reading behind `pause` and `halt`, and asks the history about a block that counted nothing. A pause's warning has no grace at the end. The first line and the badge allow for a halt. A metric is said to be missing only if a node has reported for that time.

## Test

`tests/web/test_false_words.py`, `test_a_cluster_whose_only_node_is_silent_is_not_said_to_lack_its_metric`
