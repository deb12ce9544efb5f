# A large analysis could kill the reader

The project's own journal had admitted it, and a model reviewer listed it. An analysis holds every block of every cluster at once. The limits allow
2,000 clusters and a million blocks, and 2 GB holds about two million seals of one metric. A reader that ran out was killed, and the harm watch of every experiment then
had to learn again. The announcer asks for each new verdict, so it would happen again at every pair.

## Cause

A seal takes about 180 bytes, and 260 more for each metric. The analysis needs 500 more at its peak, or 1,200 with `settles_within`.

## What is fixed

Before a large analysis, the reader sets that need against the memory that its machine and its container have free. If it does not fit, that read fails and
says how much is needed, the client tries the other servers, and the reader lives on. Histograms are not in the estimate, since they grow only with the pairs.

`benchmarks/large_analysis.py` analyzes 4 million seals of one metric. Single runs on a busy machine gave these CPU times. The goal is 1 GB and 30 s.

| Each row adds to the last | Merge | Analysis | Peak |
|---|---|---|---|
| Before | 14.6 s | 14.7 s | 4.03 GB |
| Fields that are zero throughout are never written | 3.0 s | 16.0 s | 3.33 GB, or 6.2 with `settles_within` |
| No copies where no block is left out | 3.8 s | 13.4 s | 3.12 GB |

## What is still open

Such an experiment has no verdict until one server has the memory. Three ways to bound it were weighed, and none was built:

- Pooling clusters, or blocks, changes the estimate and blinds the checks on loss, which work by cluster and block.
- A panel in mapped files leaves the analysis's own 500 to 1,200 bytes, and a full disk would then kill the reader.
- Streaming the clusters means writing each estimate and check again as sums over clusters, some in several passes. That is the real fix.

## Tests

`tests/reports/test_memory.py`. Its first test stays an expected failure. The refusal was tested with a stated amount of free memory, and not on a machine that was really full.
