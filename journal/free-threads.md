# The SDK without the GIL

Importing the SDK turned a free-threaded Python's GIL back on, since its four C modules did not declare themselves safe.

The request path already ran in one critical section, but had never run without the GIL. Reading it found four holes:

- It borrowed references from dictionaries that Python code clears. A nested section suspends the outer one, so these are now strong references.
- The table of very long requests was read outside the section.
- So was `Request.ended`.
- The list of words to clear at a process's end had no lock.

A lock for each object would let requests run side by side, but one appender serves them all, so it was not tried. Threads take turns only
inside the SDK's calls. `tests/node/test_free_threads.py` has eight threads record 160,000 requests through flips, new pages and full caches, on Python 3.14t.

An independent check then forked beside busy threads, and a child hung before `fork` returned. A fork stops the other threads, which lets go of
their sections. But the likely cause is that a contended lock is handed straight to a waiter, who is stopped while holding it. A child now gets a new lock, and 100 of 100 run.

On a crowded machine that test still hung now and then. gdb showed the same cause in another lock: the one that Python gives the dictionary of open requests.
With four threads doing nothing but add to it, 3 of 23 children hung. Threads now queue for a lock that a child replaces, so the dictionary's own is never contended.
None of 51 then hung, nor of 514 under three other loads. With a GIL no lock is taken. Any other object that threads contend for, the app's too, can hang a child in this way.
