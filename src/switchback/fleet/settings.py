"""What an experiment's arms can set in the stand-in fleet. Cache nodes apply all of it."""

from collections.abc import Mapping
from typing import Annotated, Any

import msgspec

from switchback.errors import InputError
from switchback.fleet.cache import parse_policy

MAX_POOL_SIZE = 1000


class CacheSettings(msgspec.Struct, frozen=True):
    policy: str = "lru"
    pool_size: Annotated[int, msgspec.Meta(ge=1, le=MAX_POOL_SIZE)] | None = None
    query_cost: Annotated[float, msgspec.Meta(gt=0, le=100)] = 1.0
    """The work that the cluster's traffic makes for the database that all clusters share."""
    fail_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    """Of requests, which fail at once."""
    fail_after_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """Requests fail only once the settings have stood for this long."""
    crashes_per_hour: Annotated[float, msgspec.Meta(ge=0, le=3600)] = 0.0
    """Of each app node that the cache's replies reach."""


def read_settings(given: Mapping[str, Any]) -> CacheSettings:
    """Other names are for other programs, and are ignored."""
    try:
        settings = msgspec.convert(given, CacheSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"The stand-in fleet cannot apply this setting: {error}.") from error
    parse_policy(settings.policy)
    return settings
