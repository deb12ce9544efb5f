# A background task that raised made a whole stream an error

**Found by** a model tester of the core, as a lead, and shown by a model tester of the fixes.

**How it showed.** A Starlette stream reached its client whole, and its background task raised within 20 ms. Nearly every such request had `error` = 1, under all three ASGI servers and in 0.6.0 too.

**Cause.** `BaseHTTPMiddleware` ends a stream that has raised as if it were whole, and raises just after. So a stream's row is held for 20 ms, and any exception in that time was blamed on it.

**Fix.** The exception's own traceback says whether it came from a background task. Those are not blamed.

**Test.** `test_a_background_task_that_raises_at_once_leaves_a_whole_stream_no_error`.
