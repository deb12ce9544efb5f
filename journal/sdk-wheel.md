# A small wheel for apps

## The problem

An app that wanted `switchback.connect` installed 532 MB: Arrow, SciPy and the rest of the servers' libraries. The C modules also tied a wheel to
one Python release.

## One distribution or two

Making the servers an extra would leave one distribution, but `pip install .` would no longer give the `switchback` command that every page shows.
Making the whole depend on the SDK needs an index to find it in, and the project is installed by path. So `sdk/` builds a second distribution
from the same sources, and reads its version, dependencies and C modules from the main `pyproject.toml`.

## zstd

We guessed that dropping the servers' libraries would do. It left 27 MB, because `zstandard` alone is 24. The standard library's zstd, which
`backports.zstd` gives to Pythons before 3.14, is 2 MB. Microseconds for one batch, best of 30:

| Rows | Compress: `zstandard` | standard | Decompress: `zstandard` | standard |
|---|---|---|---|---|
| 100 | 10.0 | 6.9 | 1.2 | 10.1 |
| 667 | 13.4 | 13.3 | 6.4 | 17.8 |
| 6,667 | 40.7 | 37.8 | 24.6 | 33.5 |

The standard decompressor serves one frame, and making it costs 10 µs. That is nothing to a node, and about a tenth of a small batch's cost to a server.
So nodes use the standard one, and servers keep `zstandard` to open what nodes send. The SDK then installs in 4.9 to 5.4 MB.

## The stable ABI

One wheel, built on 3.13, recorded and flushed 300,000 measurements on each of 3.11, 3.12 and 3.13. Two things needed care. The headers of 3.12
and 3.13 define `Py_RETURN_NONE` without a new reference, whatever ABI is asked for, so we define it ourselves. And the handler for uWSGI's signals
needs `PyGILState_Check`, which every release exports but the stable ABI does not list.
