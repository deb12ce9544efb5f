from switchback.wire.batch import Packing

class Sums:
    """Exact sums and histograms of groups with the same columns, for each piece of time between two cuts."""

    def __new__(cls, widths: bytes, cuts_us: bytes, limit: float, /) -> Sums:
        """`widths` has a signed byte for each column: its width, negated if it is to be skipped.

        `cuts_us` are ascending int64. Floats past `limit` in size are invalid.
        """

    def add(
        self,
        planes: bytes,
        offset: int,
        count: int,
        origin_us: int,
        last_us: int,
        columns: tuple[Packing, ...],
        tick_us: int,
        /,
    ) -> int:
        """Take a `columns.Run`, up to 2**26 rows in all. Return the bytes of memory that it added."""

    def gather(self, other: Sums, from_us: int, to_us: int, /) -> int:
        """Add the pieces of `other` that begin in that half-open span. Return its own rows, up to 2**26.

        It must have as many columns, and no cuts, so that all go into its piece 0.
        """

    def pieces(self) -> list[tuple[int, int]]:
        """For each piece that has rows: how many cuts precede it, and its rows."""

    def summary(
        self, piece: int, column: int, buckets: dict[int, int] | None, /
    ) -> tuple[int, int, list[float]]:
        """The first fields of a `values.Summary`. Its histogram is added to `buckets`."""

    def total(self, column: int, /) -> tuple[int, list[float], int, list[float]]:
        """Over all pieces after the first cut: the number of valid values, floats that add up to them, the
        number past `limit`, and floats that add up to their squares, less up to a sixteenth."""
