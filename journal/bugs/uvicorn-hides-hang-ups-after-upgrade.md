# Under uvicorn, a caller that offered HTTP/2 was never `abandoned`

**Found by** a model tester of clients, with Java's own `HttpClient` as the caller. It sends `Upgrade: h2c` with each plain request. 0.8.0 was right, and the fault was never released.

**How it showed.** 30 callers gave up on treatment, none was counted, and the run shipped.

**Cause.** The middleware in C trusts uvicorn's `disconnected` in place of reading ahead. But h11 stops reading after an offer of another protocol, and at any byte after a request, so it cannot see the caller go.

**Fix.** It reads ahead, as for a long body, if the request has an `Upgrade` header or uvicorn has stopped reading already. Those requests cost what they did in 0.8.0, and others two more attribute reads.

**What is left.** Bytes that follow a request in a later packet stop h11 after the middleware has looked. That is the limit about a caller's next request.

**Tests.** The two tests of uvicorn in `tests/agent/test_native_middleware.py`.
