# Open: a Python app's uncaught exception is a shutdown over OTLP

**Found by** a model tester of clients and connectors.

**How it showed.** Ten crashes, all on treatment, shipped.

**Cause.** The SDK shuts down from `atexit`, whatever ended the process.

**No fix is possible.** The last export, and the close after it, are those of a deploy. To take a prompt replacement for a death would count every rolling deploy and every recycled worker. The manual gives the remedy, `shutdown_on_exit=False`.

**Test.** `test_a_last_export_that_comes_early_is_a_goodbye` has these bytes.
