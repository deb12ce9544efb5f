"""Routes from typed handlers. One signature says what is parsed, what is sent, and what OpenAPI shows.

    async def change(request: web.Request, body: Setting, query: Filter) -> View:
        '''The summary.'''

`body` and `query` are optional. A handler that makes its own response has a `Media` in its return type.
"""

import functools
import inspect
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, get_args, get_origin, get_type_hints

import msgspec
from aiohttp import web

from switchback.errors import InputError
from switchback.server.http.base import is_public, read_json
from switchback.service.http import json_response
from switchback.service.openapi import WHOLE_DIGITS, Media, Operation, described

TypedHandler = Callable[..., Awaitable[Any]]


def get(path: str, handler: TypedHandler, **options: Any) -> web.RouteDef:
    return _route("GET", path, handler, options)


def post(path: str, handler: TypedHandler, statuses: Mapping[type, int] | None = None) -> web.RouteDef:
    """Give `statuses` for a handler that returns one of several types."""
    return _route("POST", path, handler, {}, statuses)


def _route(
    method: str,
    path: str,
    handler: TypedHandler,
    options: dict[str, Any],
    statuses: Mapping[type, int] | None = None,
) -> web.RouteDef:
    hints = get_type_hints(handler, include_extras=True)
    media = next((each for each in get_args(hints["return"]) if isinstance(each, Media)), None)
    fields = msgspec.structs.fields(hints["query"]) if "query" in hints else ()
    kinds = {field.name: _kind(field.type) for field in fields}

    @functools.wraps(handler)
    async def handle(request: web.Request) -> Any:
        given = {}
        if "query" in hints:
            named = {name: _read(request, name, kinds[name]) for name in kinds if name in request.query}
            if absent := [field.name for field in fields if field.required and field.name not in named]:
                raise InputError(f"The query needs `{absent[0]}`.")
            try:
                given["query"] = msgspec.convert(named, hints["query"])
            except msgspec.ValidationError as error:
                raise InputError(f"The query is out of range: {error}.") from error
        if "body" in hints:
            given["body"] = await read_json(request, hints["body"])
        answer = await handler(request, **given)
        return answer if media else json_response(answer, statuses[type(answer)] if statuses else 200)

    operation = Operation(
        name=f"{handler.__module__.rpartition('.')[2]}_{handler.__name__}",
        summary=" ".join((inspect.getdoc(handler) or "").split()),
        answers={status: kind for kind, status in statuses.items()}
        if statuses
        else {200: media or hints["return"]},
        body=hints.get("body"),
        query=kinds,
        public=is_public(handler),
    )
    return described(web.route(method, path, handle, **options), operation)


def _kind(annotation: Any) -> type:
    if get_origin(annotation) is list:
        return list
    return int if int in (annotation, *get_args(annotation)) else str


def _read(request: web.Request, name: str, kind: type) -> list[str] | str | int:
    if kind is list:
        return request.query.getall(name)
    text = request.query[name]
    if kind is str:
        return text
    if not (text.isascii() and text.isdigit() and len(text) <= WHOLE_DIGITS):
        raise InputError(f"`{name}` must be a whole number, 0 or more, not {text[:40]!r}.")
    return int(text)
