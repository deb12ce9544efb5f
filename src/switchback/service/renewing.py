"""A listener's TLS context, which follows its certificate's files as they are renewed."""

import logging
import ssl
from pathlib import Path
from typing import Any, Self

from switchback.errors import InputError

log = logging.getLogger(__name__)


class RenewingTls(ssl.SSLContext):
    """For an event loop. A plain context keeps a certificate for each type of key, and may show the old."""

    def __new__(cls, certificate: Path, key: Path) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_SERVER)

    def __init__(self, certificate: Path, key: Path) -> None:
        self._files = certificate.absolute(), key.absolute()
        self._loaded: list[bytes] = []
        self._problem = ""
        self._load()

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        try:
            self._load()
        except InputError as error:
            if self._problem != str(error):
                log.warning("%s The last good one is still shown.", error)
            self._problem = str(error)
        return self._current.wrap_bio(*arguments, **options)

    def _load(self) -> None:
        try:
            if (found := [file.read_bytes() for file in self._files]) != self._loaded:
                context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
                context.load_cert_chain(*self._files, password="")  # Or else it would ask the terminal.
                self._current, self._loaded, self._problem = context, found, ""
        except OSError as error:
            raise InputError(
                f"Cannot use the certificate {self._files[0]} with the key in {self._files[1]}: {error}. "
                "Both must be PEM, with no password."
            ) from error
