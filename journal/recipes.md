# Trying the recipes as a new user

## The problem

Each job should have one short recipe. The pages for a cache, Go and Java had only fragments, and `make` targets whose scripts hide the steps.
A model tester who had written none of them installed the package in a fresh environment outside the checkout, and ran the pages' code blocks.

| Option | Why, or why not |
|---|---|
| Point to the `make` examples | They work only in a checkout, and do not show what to type. |
| One page of recipes | It would repeat each topic's file and commands. |
| **A recipe at the top of each topic's page** | Chosen. Those for caches also give lengths that take minutes. |

## What was run

These are single runs, on a machine that other work kept overloaded. Runs of days were cut to blocks of seconds.

| Job | Result |
|---|---|
| `make demo` in a fresh clone, on three cores | +3.93 points, where the truth is +3.95. It took 3 min 37 s with set-up. |
| The README's steps | As written, up to a created experiment. `plan` only asked for more history. |
| Getting started, in Python | "Ship it", with 2.94 ms of a true 3 |
| A Valkey cache, twice | "Ship it" both times |
| Its launch, with `--day 20s` | "Ship it", and the cache ended on control. |
| Go; Java | "Ship it", with 32.5; 35.1 ms of about 30 |
| Three candidates on four caches | LFU won, and shipped. `audit` passed. |
| An autoscaler, on the example's control plane | **`undecided`.** Cost fell by 0.105 (0.092 to 0.118) of a true 0.102. But the machine stalled for 29 s, which left latency unproven. |
| Nine servers in three regions, with homes. A region that was not the cluster's home was killed. | All 7,000 measurements were acknowledged, and it shipped. |
| Nine servers in three zones; zones for a running install | As written |

The autoscaler's selector lost its `namespace`, which the stand-in for kube-state-metrics lacks, and a `--scrape` stood for `--discover`. The chart's
values were only rendered. `mvn install` was not run, since Maven's registry could not be reached, so the recipe uses `javac`.

## What it found

- **`create` understated the longest hold.** For the README's file it said 3d6h, where the fleet stays on treatment for over four days. It described the
  schedule of 0.5.0, while `create --check` and the servers used today's. `test_create_names_the_longest_hold_that_will_run` now compares it with the stored one.
  While a server of 0.5.0 remains, both commands name a longer hold than will run.
- The autoscaler's command had no `--scrape`, so it would have measured nothing.
- Two files had a fixed `start`, which would soon have been refused as past.
- The candidates' figures were from before a gain had to wait for day 11. On the same seeds, the mean wait is now 12.8 days and not 11.1, and as many ship.

Two first drafts of the new recipes were wrong. A loop of `curl` sent the faster arm about 70% more requests, so both verdicts were rightly `withheld`.
And `create --check` came before the agent had connected, so it had nothing to check.
