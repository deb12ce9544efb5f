# Plain names, in one step

A reader who was new to the code found the right package and then got lost in the file. Many names were private
words (`Fix`, `sight`, `bar`), and some had several meanings: `History` was an experiment's versions in one package
and etcd's cluster id in another. Older journal pages still use the old words, so the table also serves to read them.

| Was | Is |
|---|---|
| `Doubt` in the ledger; in `agent/series` | `UnconfirmedSpan`; `UncertainSpan` |
| `Fix` | `TimeBounds` |
| `courier`; `heir` | `is_forwarder`; `successor` |
| `History` of a schedule; etcd's `history` | `ExperimentRecord`; `etcd_cluster_id` |
| `opening`; `landmark` | `install_epoch`; `epoch_marker` |
| `seat`; `vacancy` | `etcd_member`; `placeholder_member` |
| `Reach`; `Owing`, `Unconfirmed` and `Unheard` | `HaltStatus`; `UnconfirmedTarget`, `UnconfirmedNode` and `UnconfirmedStream`, now in `server/halting` |
| The watch's `sight`, `growth`, `lately` and `Exposure` | `watch_health`, `deltas`, `last_hour` and `OnTreatment` |
| `bar`, `spell`, `stray`, `lump` | `threshold`, `episode`, `outlier`, `burst` |
| `witness`: a cluster, etcd's second member, a member that never stopped, the fleet's recorder | `worst_cluster`, `second_member`, `unbroken_member`, `recorder` |
| `twins`, `census`, `namesakes`, `shown` | `duplicate_targets`, `duplicate_probe`, `name_clashes`, `stale_names` |
| The analysis's `launch.py` | `long_run_effect.py` |
| `server/time_*.py` | `server/fleet_time/` |

## How it was done

A script renamed tokens within stated folders, and refused a new name that a function already used. Stored and sent
names stay: a renamed field of a struct keeps its old name through `msgspec.field(name=...)`. We listed the tag and
encoded fields of every struct, and the values of every enum, before and after. The two lists were equal.

## What was left, and why

- The review proposed `is_adopter` for `courier`. That was tried, and is wrong: an adopter may close a stream, and a
  courier is the one that may not. The two are members of one enum, which is how the type checker caught it.
- `seat` became `etcd_member`, since `Member` is already a server in `placement`.
- `Exposure` stays in the HTTP API, where its name is in the OpenAPI document. It now has that one meaning.
- A node that reports the time, or shows a rollback, is still a witness, in the common sense of the word.
