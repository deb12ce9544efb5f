"""Who goes on alone when exactly half of etcd's voters are gone for good. No I/O.

That happens if a server is lost while another's member is being replaced. A majority of the servers is left,
but only a quorum could give the new member its vote. So, on an operator's word, one voter drops all the
others from its list of members, and they join it as they would after losing a disk.

The absent are too few to commit, so every committed entry is in the log of a voter that is left. The freshest
of those logs therefore has them all, unless its disk was rolled back, or the voters have changed since.
"""

from collections.abc import Collection, Mapping

from switchback.deploy.etcd.start_order import Report


def goes_on_alone(
    me: str, reports: Mapping[str, Report], voters: Collection[str], excused: Collection[str], is_sure: bool
) -> bool:
    """`is_sure` if it has run unbroken since it caught up, and has applied every change of members."""
    left = [name for name in voters if name in reports]
    if (
        2 * len(left) != len(voters)
        or any(name not in excused for name in voters if name not in reports)
        or any(report.led for report in reports.values())
    ):
        return False
    freshest = max(sorted(left), key=lambda name: reports[name].position)
    return me == freshest and (is_sure or all(r.position <= reports[me].position for r in reports.values()))
