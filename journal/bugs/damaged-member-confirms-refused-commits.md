# An etcd member with a damaged key served stale entries, and confirmed refused commits

## Found by

The model that added [checksums to the metadata](../metadata-checksums.md).

## How it showed

One letter of a key was changed in one member's database. That member skipped the next commit that compared the key. It then served the old values
of the commit's other keys, with good checksums, and told a fenced owner that its commit had succeeded.

## Cause

Each member applies a commit's compares to its own copy, and a caller hears from only one member.

## Fix

No answer counts until a second member has the same checksums, with the same revisions, for the keys that were read and for one that was written.
If none agrees, calls turn to another member. A read is asked again, and a write fails as one that may have happened. With one member damaged and another
of three down, nothing tells which of the two is right, so the keys on which they differ are unavailable.

Two cheaper ways were dropped on paper. To let a compare pass on either the value or its checksum is unsound while an earlier release writes only values.
To keep callers from a member until its launcher has compared it misses damage that comes while it runs.

The cost is one more read of etcd after each transaction, and two or three if somebody writes those keys in between. For a commit of 13 heads, in ms,
as the mean of 600, in alternate runs on a very busy 32-core machine:

| | Without | With |
|---|---|---|
| CPU of three members | 8.28, 7.93, 8.22 | 11.32, 10.32, 10.63 |
| CPU of the caller | 1.52, 1.49, 1.55 | 2.87, 2.78, 2.81 |
| Time to the answer | 16.6, 15.0, 15.1 | 22.4, 22.0, 18.5 |

## Test

`test_a_member_that_missed_a_commit_for_a_damaged_key_serves_nothing_stale` and the four after it, in `tests/storage/test_damaged_etcd.py`.
