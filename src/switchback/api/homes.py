"""The home regions, as `/v1/homes` gives them."""

import msgspec


class Home(msgspec.Struct, frozen=True):
    region: str
    patterns: tuple[str, ...]
    in_force: bool
    """False while the region has servers in fewer than three zones."""
    clusters: list[str]
    """Those that are at home in it now."""


class HomesView(msgspec.Struct, frozen=True):
    homes: list[Home]
    other_clusters: list[str]
