# After `fsGroup`, no spool was delivered and no agent started

**Found by** a model tester of deployments.

**How it showed.** A pod restarted on its volume, and none of the 500 rows in its spool were stored. An agent in such a pod exited at each start, with its cache on treatment.

**Cause.** Kubernetes makes a volume's folders writable for the pod's group at each mount. `make_private` refused those, and the search for orphans hid that error.

**Fix.** A folder of the user's own, which one of its groups may write, is made private again if all that is in it is that user's. Spools that are passed over get a warning.
One that every user may write is still refused, since anybody could have changed its files.

**Tests.** `tests/node/test_sandboxes.py`.
