# Under Hypercorn, a stream that raised was recorded as a success

**Found by** a model tester of the clients.

**How it showed.** With a `BaseHTTPMiddleware` inside ours, and a caller that sent `Connection: close`, a stream that raised had `error` = 0. 0.6.0 gave 1.

**Cause.** Hypercorn reports its own close as `http.disconnect` during the last `send`. Reading ahead saw that, and took it for the client's hang-up, after which nothing is an error.

**Fix.** A disconnect counts only before the app's last message, or if the send of that message does not return.

The first version lacked the second half. A model tester of the clients showed that an HTTP/2 client's reset then became an error, if the last send was waiting for flow control and Starlette cancelled it.
Such a request is no error now. It is not `abandoned` either, since the server's own close looks the same.

**Tests.** `test_a_stream_that_raises_is_an_error_though_the_server_closes_in_its_last_send`, `test_a_last_send_that_is_cancelled_for_a_hang_up_is_no_error`.
