# Go's middleware changed the app, and missed hang-ups

**Found by** a model tester of the clients.

**How it showed.** A wrapper that asserts `http.CloseNotifier` panicked. Each large upload left its temporary file for good. An answer that was left to the proxy counted as an error.
Callers who gave up on a POST whose body the handler ignored read as `abandoned` = 0, and the change shipped.

**Cause.** The handler got a writer with fewer methods than the server's, and a copy of the request that nothing was copied back from. And under HTTP/1, `net/http` watches a connection only from the body's end.

**Fix.** The writer has every method of the server's two writers, which a test checks by reflection. What a handler leaves in its request goes back to the server's: forms, uploads and the route's pattern.
A hang-up that could not have been seen is invalid, and not 0. That takes over 50 ms of work with the body unread, as under WSGI, so quick refusals still count. A request with a body costs one more allocation.

A model tester of this fix found that a body which an outer layer had read passed for unread, so a sound run was withheld. A parsed form, or a copy from memory, now counts as read.
An outer layer that reads it in any other way still makes slow requests unknown.

We would rather have measured it. Reading ahead would cancel contexts that the app never saw cancelled, and draining the body at the end gives no sign that the caller is still there, so each slow answer would have to wait.
`http.MaxBytesReader` still cannot ask the server to close the connection through a wrapper, since that method is not exported.

**Test.** `clients/go/given_test.go`, and `/proxied` in `TestMiddleware`.
