# A server tracks only its own packs

## Problem

Every server kept a line for every copy in the install: about 800 bytes a pack, and 140 µs whenever a server came or went. At 9 million packs that
extrapolates to 7 GB and 21 CPU-minutes in each main process. Reading the code showed two more limits. The index was one frame of at most 64 MiB,
or about a million packs. And each page of an inventory went through all the later ones.

## Options

| Option | Outcome |
|---|---|
| Keep everything, in a compact table | Not built. Each server would still judge 9 million packs at every change. |
| Give each pack a judge, by a hash of its name | Not built. When a server goes, its share must be listed afresh, just as repair is needed. |
| Holders tell everybody of a short pack | Not built. With a zone lost every pack is short, so everybody tracks everything again. |
| **Holders judge, and offer a short pack to the server that should take it** | Chosen. A server remembers at most 500 offers from each other one. |

The check of the logs must know of every pack. The one server that walks takes a census, at 10 bytes a pack, and drops it afterwards.
A server of 0.5.0 offers nothing, so while there is one, everybody tracks everything. Five real servers were upgraded in turn under load, two of them onto
empty disks, and `wait` passed after each.

## Millions of packs

`python -m benchmarks.many_packs` runs one real segment store with a million packs, among stand-ins for 26 more servers. The install has 9 million, in three zones.
These are from one run on a busy machine of 32 cores. Memory is the peak so far, without the rest of the server's main process. No pack is copied.

| Event | CPU-seconds | Memory |
|---|---|---|
| It loads its index, and can take writes | 11 | 495 MB |
| It compares its packs with the others' | 53 | 568 MB |
| A server goes, or returns | 4 | 600 MB |
| One server lists all packs, to check the logs | 171 | 743 MB |
| A zone is lost, and every pack is offered | 81 | 743 MB |
| The logs are checked meanwhile | 144 | 803 MB |

The design before is commit 864c2a28, and was not run at this size.

## The whole main process

I had guessed that the rest of the process would add 50 MB to that. It added 240 MB, and broke the limit of 1 GB. At a real start, the comparison, the listing of the folder
and the census all run at once.

`python -m benchmarks.many_packs_server` is a real server's main process, on SQLite, with the same stand-ins. Its 112 real nodes follow an experiment, at 5,000 requests a second.
Each row is one run on a busy machine. Here a MB is a million bytes, and above it is 2²⁰.

| Design | Run | Peak |
|---|---|---|
| A census of 16 bytes a pack | A start, with no nodes, stopped after six minutes | 1,079 MB |
| 10 bytes a pack, in buckets that stay among Python's small objects | A start, stopped after nine minutes | 980 MB |
| **And it returns the heap's freed pages to the kernel** | A start, until the logs are checked, which takes nine minutes with the stand-ins' CPU | **946 MB** |
| The same | A start with `--zone-lost`: every pack is offered, and then the census is taken | 807 MB |

Some minutes into a start, the process has 0.93 GB without the return of pages, and 0.74 GB with it. The margin is only 5%, and more nodes would use it up.
No pack was copied, and no peer asked this server for its list.

## What failed

| First try | Found | Now |
|---|---|---|
| A start reads the others' lists, and drops what is not its own. | 26 million copies. I stopped it after 160 CPU-s. | It sends its own names, and gets 2 million back: 53 CPU-s. |
| A server asks its own disk as it asks any other. | That never waits, so the event loop stood still for 3.7 s. | It yields after each page: 0.5 s. |

The census is now the largest cost, and `wait` waits for it after each restart. `wait`, `remove`, `rebuild` and `give-up` still hold every copy, at 0.75 to 0.85 kB a pack with 10,000 packs.

## Tests

| Changed | Now |
|---|---|
| `test_a_change_to_one_disk_reaches_every_server` | `test_a_change_to_one_disk_reaches_every_holder_of_the_pack_and_no_other` |
| `test_a_walk_reads_only_what_is_newer_than_its_summary` | It passes a census in place of the survey. |
| `test_the_folder_holds_room_for_the_manifest_that_frees_it` | It fills the disk at the manifest's new writer. |
| The expected failures of `tests/backup/test_limits.py` and `test_after_slow_etcd.py` | They pass under the same names, some with more cases. |

An independent check found each as strict.
