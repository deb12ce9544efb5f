"""The messages on a feed: the one connection from a door to an owner, which carries many nodes.

    door                         owner
    Introduce              ->
    Attach                 ->    a node's Hello, under a number that is new on this feed
    Forward, in order      ->
                           <-    Reply, with what to tell the node
    Detach                 ->    the node has gone, or its shard has another owner
    Probe                  ->    Echo, at once
    Crowded                ->    again and again, while callers wait to be let in
                           <-    NextCommit, before the Replies in each write

The door keeps each batch until a Reply says that it is answered. So it can attach a node to any owner at any
time, and the owner sees what it would see if the node had called again. An owner that does not have the
node's shard lets it wait, since the door and the owner soon hear of the same assignment.
"""

import msgspec

from switchback.wire.limits import MAX_FRAME_BYTES, MAX_GRANT_BYTES
from switchback.wire.messages import Close, Closed, Hello, Message, Refuse, Renew, Send

MAX_FEED_FRAME_BYTES = 3 * MAX_FRAME_BYTES + MAX_GRANT_BYTES
"""A Reply may hold a Welcome, an Ack and a Grant."""


class Introduce(Message, frozen=True, tag=64):
    server_token: str
    server: str


class Attach(Message, frozen=True, tag=65):
    number: int
    hello: Hello
    called_us: int
    """When the Hello reached the door, in fleet time. Of a stream's connections, the latest is the live
    one."""


class Forward(Message, frozen=True, tag=66):
    number: int
    message: Send | Renew | Close


class Detach(Message, frozen=True, tag=67):
    number: int
    fell_silent: bool = False
    """The door ended it for its silence, or for a newer connection. The node had not hung up."""


class Probe(Message, frozen=True, tag=68):
    pass


class Crowded(Message, frozen=True, tag=69):
    """Any stream that seems silent may be one of the callers."""

    tags: tuple[int, ...] | None = None
    """Of their clusters. None if the door does not know them all."""


class AttachAgain(Message, frozen=True, tag=80):
    """The owner has forgotten the node, because its shard has moved, split, or is being replayed."""


class AckSummary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the door needs to know of an Ack."""

    batches: int
    """How many more of the forwarded batches it answers."""
    next_seq: int
    credit_bytes: int


class Reply(Message, frozen=True, tag=81):
    number: int
    frames: bytes
    """For the node, as they are."""
    ack: AckSummary | None = None
    last: Closed | Refuse | AttachAgain | None = None


class TellOfHalts(Message, frozen=True, tag=84):
    """For all of a cluster's nodes, unless the door has just done so itself."""

    cluster: str
    names: tuple[str, ...]


class Echo(Message, frozen=True, tag=82):
    pass


class NextCommit(Message, frozen=True, tag=83):
    """A batch that can wait gains nothing by coming sooner, so the door gathers them all into one write."""

    in_us: int


DoorMessage = Introduce | Attach | Forward | Detach | Probe | Crowded
OwnerMessage = Reply | TellOfHalts | Echo | NextCommit

FROM_DOOR: "msgspec.msgpack.Decoder[DoorMessage]" = msgspec.msgpack.Decoder(DoorMessage)
FROM_OWNER: "msgspec.msgpack.Decoder[OwnerMessage]" = msgspec.msgpack.Decoder(OwnerMessage)
