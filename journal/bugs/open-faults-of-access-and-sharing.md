# Open faults of access, memory and sharing

**Found by** a model tester of zones, and others of upgrades, targets and the manual.

**How it showed.** 

| Fault | Cause |
|---|---|
| An agent's token crosses the network in clear, as the chart runs it. | Its ports have no TLS. |
| Any certificate of a shared authority opens etcd, and a backup holds webhooks in clear. Both were read, and not run. | etcd is given only the authority, and a backup copies each history whole. |
| `restore` takes 130 to 150 bytes for every segment. | `FolderSegments._note` merges their spans only at the end. |
| One credential's 4,200 cluster names took every shard. `status` was silent, and now says so. | The limit was the install's alone. [Fixed](one-credential-takes-every-shard.md). |
| With 80 ms to the servers, one experiment's short blocks exclude rows of another. | A batch in doubt was excluded from all experiments. It now names those that it is in doubt for. |
| After its agent's upgrade from 0.5.0, a healthy OTLP app is named missing for a lease. | The new agent gives it another name. |
| `plan --prometheus` calls a native histogram no histogram. | It is not checked for. |

**Cause.** As in the table.

**Fix.** None yet.

**Test.** `tests/agent/test_tls.py`, `tests/backup/test_memory.py` and `tests/node/test_short_neighbour.py`.
