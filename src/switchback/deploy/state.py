"""What a launcher says of itself."""

import msgspec


class State(msgspec.Struct, frozen=True, kw_only=True):
    fingerprint: str
    """Of the bundle as it was when the launcher started."""
    has_etcd: bool
    etcd_waiting: str | None
    """What keeps its etcd member from voting, if it has one."""
    server_failures: int
    """How many times in a row the server process has failed soon after starting."""
    etcd_misfit: bool = False
    """It waits for another etcd program, or for a disk of the running history, or for a later one."""
    bundle: str = ""
    """The folder that it runs from."""
    zone: str = ""
    kept_packs: bool | None = None
    """None unless it waits for a rebuild."""
