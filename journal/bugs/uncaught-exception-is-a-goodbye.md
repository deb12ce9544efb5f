# Open: some crashes do not show in existing metrics

**Found by** a model tester of clients and connectors.

**How it showed.** Ten uncaught exceptions in an OTLP app, all on treatment, shipped. So did twelve crashes of gunicorn's workers, whose counts outlive them on a shared page.

**Cause.** The SDK shuts down from `atexit`, whatever ended the process.

**No fix is possible.** The last export, and the close after it, are those of a deploy. To take a prompt replacement for a death would count every rolling deploy and every recycled worker. The manual gives the remedy, `shutdown_on_exit=False`.
The shared page does not change at all. To withhold would bar every such service, so each verdict that ships on existing metrics has a caveat on both.

**Test.** `test_a_python_app_that_dies_of_an_uncaught_exception_has_died` and `test_a_worker_that_crashes_behind_a_multiprocess_page_has_died` are expected to fail.
`test_a_last_export_that_comes_early_is_a_goodbye` has these bytes, and `test_a_verdict_from_existing_metrics_says_which_deaths_they_hide` the caveat.
