# Damage to a live page was counted, and damage to children's rows went unnamed

**Found by** a model tester of the core, who damaged spools at random.

**How it showed.** A flipped bit in a running node's page turned 12.5 into 819,200, or made every later cut raise. And a killed parent lost 20 of its children's 50 rows to a flipped bit in its log, yet the seal named nobody.

**Cause.** Only an adopter checked [a page's checksum](flipped-bit-in-a-page.md). A damaged last record passes for one that the kill cut short, whose rows would still be in the slots. And a wiped slot passes for a free one.

**Fix.** Each cut checks the rows that it reads. If they fail, they are declared as dropped, and the page is replaced. The slots say how many cuts were logged, and each ends in a mark.
Calling every torn record a loss was the other option. It names losses that did not happen, and misses a log that was cut between two records.

With the reading of its page, a request took 304, 288 and 314 ns before, and 312, 331 and 319 ns after, in alternate runs on a loaded machine.

A file of slots that is deleted before its first cut, or that turns to zeros throughout, still goes unnamed.

**Tests.** `tests/node/test_damaged_spools.py`.
