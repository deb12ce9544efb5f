# An agent's token crossed networks in clear, a shared authority opened etcd, and backups held webhooks

## Found by

A model reader of the manual, which warned of all three.

## How it showed

Each was shown on an install of 0.6.0 on one machine.

- An agent that listened off loopback, as the chart runs it, took its token over plain HTTP.
- With `--trust`, a certificate that the same authority had given to a stranger was let into etcd and the launcher.
- A backup's `backup.json` held an experiment's webhook, which for Slack is the whole credential.

## Cause

The agent had no TLS. One file of authorities served both to know a server by, and to let callers in. A backup copied each experiment's record whole.

## Fix

- An agent's ports off loopback need `--certificate`, or else `--no-tls` for a network that encrypts by itself. `switchback kubernetes` makes a certificate for the chart's agents.
  It has no server's name and no client authentication, so its key opens nothing else. Callers must change to `https`.
- etcd and launchers show and accept only the install's own certificates. The operator's are shown only to nodes and users. A line in `authority.pem` parts the two kinds.
  A field in `machine.toml` was tried first, but pods of 0.6.0 refuse it as soon as their Secret changes. A server that starts beside a member which still shows the operator's
  certificate accepts that authority until its next start, since a rolling upgrade would otherwise stop at its first server.
- A snapshot leaves webhooks out. A restore ends every experiment, so only the notices of those endings are lost. To encrypt them would need a key that a restore into a new folder does not have.

## Test

`tests/agent/test_tls.py`, the chart's test in `tests/deploy/test_chart.py`, `test_only_the_install_s_servers_can_open_etcd_or_a_launcher` and `test_a_backup_has_no_webhook`.
