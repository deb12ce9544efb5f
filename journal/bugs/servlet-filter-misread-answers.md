# The servlet filter misread answers, and changed a dispatch

**Found by** a model tester of the clients, and one who followed its leads.

**How it showed.** A page that began with an include, a body sent by Tomcat's `sendfile`, and one left to the proxy were errors on both arms, which hid real ones. A hang-up during a long page from `getWriter` read as 0.
A listener's own `IOException` read as a hang-up. `startAsync()` after a forward dispatched to the forward's target.

**Cause.** The filter believed lengths that the container ignores, asked the writer for its failure only when the app did, and took every `IOException` for the caller's. Its request is the one that a forward changes.

**Fix.** A length counts only outside an include, and a body may come from `sendfile` or the proxy. The writer is asked at its close and at the end, once it has outgrown its buffer.
An exception that the app throws is a hang-up only if a read or write of the container's failed first. `startAsync()` hands on a new wrapper of the request as it came.
We did not wrap the `AsyncContext`, since apps compare it with the one in an event.

The new test found one more: a servlet that threw after `startAsync()` was never recorded, since Tomcat does not complete it. It is now recorded at `onError`.

**Test.** `FilterTest`, which runs one app in Tomcat with and without the filter, and compares the answers and the rows. 14 of its 20 routes failed before.
