# Under Hypercorn, a stream that raised was recorded as a success

**Found by** a model tester of the clients.

**How it showed.** With a `BaseHTTPMiddleware` inside ours, and a caller that sent `Connection: close`, a stream that raised had `error` = 0. 0.6.0 gave 1.

**Cause.** Hypercorn reports its own close as `http.disconnect` during the last `send`. Reading ahead saw that, and took it for the client's hang-up, after which nothing is an error.

**Fix.** A disconnect counts only before the app's last message.

**Test.** `test_a_stream_that_raises_is_an_error_though_the_server_closes_in_its_last_send`.
