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
