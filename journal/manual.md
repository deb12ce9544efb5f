# Cutting the manual

## The problem

The docs had grown to 33 pages and about 55,000 words, one page for each part of the code. They were accurate, but each fact had
been squeezed in beside the last, until sentences such as "The lesser of the first rank and three times the second is ranked
again" stood in a page meant for users. Figures were on a dozen pages, from different commits. Nothing said what to do after a
verdict, or where to start when something broke.

## The options

| Option | Why, or why not |
|---|---|
| Shorten each page where it stood | That is how the pages became unreadable. The same facts in fewer words are harder to read, not easier. |
| Delete everything that a user does not need | The formats and the exact tests are contracts. A client in another language, and the independent check of the promises, were written from them. |
| Move the formats into docstrings | Their tables span several modules each, and would not be rendered anywhere. |
| **Rewrite by task, and move each specification whole to a README beside its code** | Chosen. Someone who changes a format now finds its page in the same folder. |

So the manual is under half of its old size, but the repository has lost fewer words than that suggests. What was really deleted
is the tuning constants, the routes that `/openapi.json` describes, and whatever was said twice. The figures went to
[past runs](past-runs.md).

## How it was checked

A script took every name in code font from the released docs, and looked for it in the new pages, the READMEs, `--help` and
`/openapi.json`. Apart from sample output and the names of tests, what it could not find belonged to mechanisms that are gone.
`tests/test_docs.py` checks every link and anchor.

The commands were run against real servers on one machine, apart from those that need root, systemd, Docker, a Kubernetes cluster
or AWS. That found these snags:

- The README's file named two clusters while its app joined only one, so a reader who followed it would have had a cluster with no
  node.
- `plan --from` does not take `settles_within` from the pilot, so it plans a run that can only be `undecided`. The page on
  verdicts now says to give it again.
- Getting started promised `Ship it`. In 40 runs with different seeds, one was `withheld` by a false alarm, so the page now says
  that this can happen.

## The second cut

The manual had grown back to 14 pages and 30,000 words by `wc`, because every change added its own rule and its own reason.

| Option | Why, or why not |
|---|---|
| Move more specifications beside the code | That was the first cut's method, and it hides words rather than removing them. This time only a few reasons and old figures were moved. |
| Drop the reference's tables, since `/openapi.json` has the fields | The commands' JSON and the exports are not in it, and programs were written from those tables. |
| **Keep what a user must do or can observe, and drop how it is worked out** | Chosen |

Three kinds of text made up most of the cut. The first was a rule's inner steps, such as how many readings clear a counter that fell, which the journal
already had with their measurements. The second was whatever the product says at the moment of need: the agent's table of options is its `--help`, and
the page explains its own grid. The third was a fact on two or three pages. Operating joined the page on servers, and existing metrics joined the agent's.

It ended at 12 pages and the README, with about 20,500 words by `wc`, or 18,400 without the bars of its tables. The cost is detail: the calibration
gives the worst world of each kind, and the benchmarks of earlier commits went to [past runs](past-runs.md).

The same script compared the names in code font with those of release 0.3.0. It showed that the first draft had dropped real behaviour with the prose,
such as S3's default region and the name `(other caches)`, so those went back.

## Running the rest of the commands

The commands that need root ran on four Debian 12 systems that booted systemd in namespaces of their own, joined by a bridge, with OpenSSH.
[Servers in containers](containers.md#what-was-run) has Docker and Kubernetes.

| Commands | What happened |
|---|---|
| Steps 1 to 4 on real machines | **They failed.** `scp` no longer makes the folder that it copies into, and no step made `/etc/switchback`. Every test had copied bundles from Python. |
| An upgrade in turn, a fourth server, and the removal of one, under load | 120,314 recorded, and as many acknowledged |
| The backup timer, both rotations, a restore into bundles, `recover`, an empty disk, certificates of our own, Prometheus | As written |
| An agent under `KillMode=process`, killed during treatment | Control was back within 1.5 s. |
| A Valkey cluster of six and three Sentinels, with a failover, on three servers that keep their data in SeaweedFS | All eight caches flipped, and ended on control. The backup was restored into the bucket. AWS itself was not reached. |
| `plan --prometheus`, on five days that `promtool` had loaded into a real Prometheus | It gave the weights that the data was made with, in 4 s. |

Following the README in a fresh clone found three more snags. Its commands left `sb/` and `app.toml`, with their secrets, ready for `git add`. For a metric that
read nothing, `status` said to compare it with the names that the nodes record, and offered a command that does not show them. And for one server of a Valkey
cluster, it said to start an agent with that server's name, which no agent has.
