# First use

A model that had not read the source worked from the README alone, in a fresh clone and a fresh virtual environment: the demo, `up`, `plan`,
`create`, two small apps (the SDK and WSGI), `status`, `blocks`, the web page in Chromium, `/metrics`, `edit`, `halt`, `history`, `results`,
`export` and DuckDB, backup and restore, and an agent on Valkey 9.1. It tried 24 altered experiment files and about 40 wrong commands and calls.
No person has tried it.

Every right step worked, and every refused file got its field and a fix. The bad snags were mistakes that gave **no error at all**.

## What it found

| Mistake | What happened | Now |
|---|---|---|
| `connect("web01")` for `web-01` | 17,168 measurements were recorded on control, and nothing was logged. | The node warns, and `status` names the cluster with no node and the one with no experiment. |
| `arm("mien")` for `mine` | Control for ever, in silence | One warning, with the experiments that the cluster is in |
| An app with no server | Nothing until `close`, which gave no cause | A warning after 10 s, and `close` gives the cause. |
| A misspelt metric, or no nodes | After 10 sealed pairs: "Run at least 6 pairs", and on the page "too few blocks are sealed" | The next step is to check the clusters and the metric's name. |
| A duration of three pairs | Created, though it could never give a number | A note with the least duration |
| A load loop that waits for each reply | Rightly withheld for 11.7% more traffic in the faster arm, but the causes listed did not fit. | That cause is listed. |
| `reslts`, `stop`, `status --config FILE` | "No such command", or option | The right command, or order |
| A folder or another TOML file as the configuration; `plan eviction.toml`; a missing backup | A parser's message, an errno, or a question about block length | What to give instead |
| Following the README | Its experiment starts on a fixed date and lasts 14 days, so there was nothing to watch. | [A first experiment](../docs/getting-started.md): 63 s, and -3.03 for a true -3 |

Running the other pages' commands found four more.

- The OpenFeature snippet gave `FLAG_NOT_FOUND`, because it asked before the node had a grant.
- `scenarios judge` failed 20 of 28 sound seals when the experiment did not list `error`. It now refuses that experiment.
- The S3 page installed the package by a name that the README does not offer. It now goes by path.
- `make valkey-example` ran Redis 7.0 and said so only when it first fetched it. It now prints the server's version.

## Choices

**When to warn of a wrong cluster.** Warning on an empty grant is simplest, but a fleet between experiments is normal, and it would miss a
wrong experiment name. So `arm` keeps an unknown name in the pin's table (128 at most), and the background thread logs it at its next cut.
The request path still does no I/O, and a known name takes the same path as before. An app that reads only `settings` gets no warning: `status` shows its cluster.

**The provider does not wait in `initialize`.** OpenFeature answers with the caller's default until that returns. Under the middleware a request
could then hold a confirmed treatment stamp and run the default, and a longer `initialize` widens that window. The snippet calls `wait_ready` instead.

**No `start = "now"`.** The same file would then mean another experiment each time, so `create` could not be repeated after a timeout, and `edit`
would move the start. The error for a past start gives a time to paste instead.

## Left as it is

- The page marks "Long holds" as passed when there were none. Its text says so.
- A pair in which a cluster was idle is not counted as lost, so an experiment with no nodes passes the `loss` check. It has no numbers.
- `http://` on the API's port gets an empty reply.

## The Valkey example

Two full runs on eight shared cores. Effects are in points of hit rate, from the app's `hit`.

| Server | The truth | Switchback |
|---|---|---|
| Redis 7.0.15, which `make valkey-example` fetched | +6.56 | +6.32, from +5.29 to +7.36 |
| Valkey 9.1.0, on `PATH` | +5.99 | +5.74, from +4.89 to +6.58 |
