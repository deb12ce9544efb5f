# Nodes that are cut off have no thresholds after an edit, or before the start

## Found by

A model tester of the core.

## How it showed

An edit changed only the lease. A node was cut off 50 s after it took effect, and treatment became forty times as bad. The node stayed on treatment, with only its lease to bound that.
With no edit it left after 19 s. A node that was cut off just before the start stayed too, though its cluster had reported for minutes.

## Cause

Grants used only the levels of the version in force. The watch stored none until that version had begun, and then waited five minutes if the history had any levels at all.
But a node holds blocks a lease ahead, and each step of a screen is a version too.

## Fix

`schedule/thresholds.py` has two rules. A level holds for its cluster and metric in later versions, and a grant has the thresholds of every version that it has blocks of.
The watch gives a version that watches anything new its first levels once it is granted, and stores a missing level within 30 s.

That costs a few reads of the clusters' totals by the minute in the lease before a start, ever less often. An edit that watches nothing new now needs no write.
A limit that an edit tightens can make a node that is cut off leave treatment up to a lease before the edit takes effect, which is the safe side.

## Test

`tests/halting/test_thresholds_last.py`.
