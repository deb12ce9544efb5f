# Arms on dashboards, acting from the page, and results for managers

*This feature was taken out before it was released. [The choice of a base](choice-of-base.md) says why, and how to bring it back.*

## The gauge

From every server, 100 experiments on 600 clusters would be 1.6 million series at 27 servers. So only the server that an experiment is dealt to has its series, and queries take `max by`.
A scrape costs 0.2, 1.4 and 4.6 ms at 40, 600 and 2,000 clusters, on a busy machine. The first in each block works the arms out, which took 3, 46 and 146 ms on the heartbeat's loop. That now runs in a thread.

`changes()` would miss a flip when the series moves between servers, so the dashboard compares with one step earlier. A real Prometheus runs those queries in the tests. Grafana itself was not
to be had from Debian or conda-forge, so no test has seen it draw them.

## Sign-in

| Question | Options | Chosen |
|---|---|---|
| Where the browser keeps it | A cookie needs a defence against other sites, and goes to every port of the host. | A token in a header, as before. Another site has nothing to borrow. |
| Where the servers keep it | A stored credential for each sign-in needs a quorum, rewrites the catalog, and stays on record for good. | Nowhere. It is signed with a key made from the servers' token. |
| Where groups get their roles | In the token, they could not be revoked. In the provider's setting, a restarted server with no quorum would not know them. | As credentials with no token. `list`, `revoke`, `history`, backups and the file of halts all have them already. |
| Several groups | One role with all their clusters would make a reader of everything and an admin of one cluster an admin of everything. | Each request takes only the groups whose role is enough for it. |
| What it may do | All that its role may. An admin could then turn 12 hours into a lasting token. | Read, pause, halt and resume. |

The tab keeps `state` and the PKCE verifier, so any server can finish a sign-in. Authlib is loaded in the reader, on first use. Discovery is fetched for each sign-in, which finds a dead provider
before the browser is sent to it. The test's provider gives groups only from its userinfo endpoint, so that is asked when the ID token lacks them.

The dialog first turned red after one look. A sound node's receipt had not come after a second, so every pause began with a false alarm. It now waits three looks.

## Metrics that only report

A flag on `Metric` would have needed every check, the harm watch, cut-off nodes and screens to pass over it, and one that forgot would veto. So such metrics are in `Experiment.reported`, which only
recording reads. An edit that moves a guardrail there is then a removal, which the check of edits already catches. Their rows come from a second run of the analysis, which repeats the primary metric's mean.

## Worth

It is the row's own interval times a month of the run's traffic, so its words cannot disagree with the table. The traffic's own error is left out. Worths are not added up, since their errors are tied.
A gauge has no worth: it is not a sum over requests, and a price for it would need a unit of time.
