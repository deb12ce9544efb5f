"""Deleting the log heads of clusters that are long gone, so that short-lived names cannot fill etcd.

Only a cluster that no experiment has ever named is forgotten. It has no block, so its log holds nothing but
totals by the minute, and the dedupe marks that guard them. The two go together. A node that calls later
starts a new log.
"""

import asyncio
import logging

from switchback.clock import SECOND_US
from switchback.errors import FormatError, UnavailableError
from switchback.ledger.shards import cluster_of
from switchback.log.chain import HEADS, decode_head, read_segment
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.placement.membership import Membership

FORGET_AFTER_US = 366 * 24 * 3600 * SECOND_US
LOOK_EVERY_S = 6 * 3600

log = logging.getLogger(__name__)


async def keep_forgetting(
    membership: Membership, catalog: Catalog, meta: MetaStore, segments: SegmentStore
) -> None:
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        if membership.assignment.assigner == membership.name:
            try:
                await _forget_some(membership, catalog, meta, segments)
            except UnavailableError as error:
                log.warning("cannot look for clusters to forget: %s", error)


async def _forget_some(
    membership: Membership, catalog: Catalog, meta: MetaStore, segments: SegmentStore
) -> None:
    """A claim, a commit or a new experiment meanwhile makes the compare fail."""
    await catalog.read()
    guard, before_us = catalog.guard, catalog.known_now().low_us - FORGET_AFTER_US
    if catalog.broken or not catalog.restoration.done:
        return
    kept = catalog.clusters().union(map(cluster_of, membership.assignment.owners))
    for key, entry in (await meta.transact(read=[HEADS])).entries.items():
        if (cluster := cluster_of(key.removeprefix(HEADS))) in kept:
            continue
        try:
            tail = decode_head(entry.value).tail
            if tail and (await read_segment(segments, tail)).step.at_us >= before_us:
                continue
        except (UnavailableError, FormatError) as error:
            log.warning("cannot tell when %s was last used: %s", cluster, error)
            continue
        if (await meta.transact(expect={**guard, key: entry.revision}, delete=[key])).succeeded:
            log.info("forgot the cluster %s, which no node has used for a year", cluster)
