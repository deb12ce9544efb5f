# An app that never asked for the arm vouched for it

**Found by** a model tester of existing metrics, with three scraped apps, of which one had the code that asks.

**How it showed.** A cost of 30% read as 10%, cleared a margin of 15%, and shipped.

**Cause.** Each app vouched for every granted experiment, and the ledger took that whether or not the app had asked. A relay spoke for all its clients once one had asked.

**Fix.** A process vouches only for what it applies. Once one app has asked, the ledger counts a span only if every app has (`ledger/measured_apps.py`, from format 8).
That also holds the SDK of 0.8.0 to the rule. A relay leaves out the lives of its clients that have not asked (`relay/unasked.py`).

Three healthy fleets have processes that do not ask, and each still counts:

| The process | Why it costs nothing |
|---|---|
| One that has had no request yet | Its vouch is repeated from the last flip, so its first ask makes up for the wait until then. With Python's middleware it is known to be idle. |
| An app, where only caches ask | The rule is by role. |
| A server's master, whose workers have streams of their own | It has begun no request since its last fork, and a fork has used the node, so it answers for nothing. |
| A second node of one process, as under `uvicorn.run("app:app")` | It has begun no request, and the other has. |

**What failed.** The first fix excused any parent that had forked, so an app that never asks still counted under `--preload`. It also voided a run under `uvicorn.run`. A model tester of the fix found both.

**What it costs.** Any other connected process that gets no request excludes its cluster, and `status` names it. Nothing says whether it serves without the node.
Excusing every process with no request would mend that, but an app that is connected and never uses its node would count as treatment again.

**Tests.** `test_an_app_that_has_not_asked_for_the_arm_vouches_for_nothing` and its neighbours in `tests/ledger/test_measured_apps.py`, and the last three in `tests/relay/test_serving.py`.
