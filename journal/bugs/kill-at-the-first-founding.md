# A new install never started if it was killed in its first second

| | |
|---|---|
| Found by | A model tester of the store, once in 11 kills and pauses of a first start. The model that keeps CI steady traced it. |
| Showed as | One server said "etcd is starting" for ever, and the others "waiting for a, which has the freshest etcd log". A kill of all three as soon as one log existed repeated it in 2 of 2 runs. |
| Cause | etcd makes its log before it writes the founding members into it. That empty log has term 0, and only term 1 counted as new. So it was the freshest, and its etcd knew no members. |
| Fix | A log that names its member and has no entry is new too, so the founding is repeated. One that is too damaged to name it is not, and a server that once had data still refuses. |
| Test | `test_a_founding_is_repeated_if_a_kill_left_a_log_with_no_entry` |
