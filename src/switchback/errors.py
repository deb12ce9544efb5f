"""Errors, sorted by whose move it is."""


class SwitchbackError(Exception):
    """Its message is written for the user, and is shown without a traceback."""


class InputError(SwitchbackError):
    """The user's file, argument or request is wrong. Trying again unchanged will not help."""


class NotFoundError(InputError):
    """The user named something that does not exist."""


class UnavailableError(SwitchbackError):
    """A part of the platform did not answer. A write may or may not have happened."""


class DiskFullError(UnavailableError):
    """Nothing but a lack of room stands in the way."""


class RemovedError(UnavailableError):
    """This server was removed from its install, so the others must do the work."""

    def __init__(self, server: str) -> None:
        super().__init__(f"{server} was removed from this install")


class WentBackError(SwitchbackError):
    """The metadata store is behind what this server has read from it, so the server must start afresh."""


class FormatError(SwitchbackError):
    """Bytes from a peer or a disk break their format or one of its limits."""
