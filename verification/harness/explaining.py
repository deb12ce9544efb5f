"""Why a condition is false, in the manner of pytest's asserts. The condition's parts run once more for it."""

import ast
import inspect
import linecache
import sys
from collections.abc import Callable, Iterator
from types import FrameType, FunctionType

_LONGEST = 1500


def explained(condition: Callable[[], object]) -> str:
    """A lambda's text and the values of its parts, or a function's name and its variables as it returns."""
    if isinstance(condition, FunctionType) and (body := _body_of(condition)):
        closure = inspect.getclosurevars(condition).nonlocals
        defaults = {name: each.default for name, each in inspect.signature(condition).parameters.items()}
        names, goal = {**condition.__globals__, **closure, **defaults}, ast.unparse(body)
        texts = (ast.unparse(part) for part in _parts(body) if not isinstance(part, ast.Constant))
        values = {text: _value(lambda text=text: eval(text, names)) for text in texts}  # type: ignore[misc]
    else:
        goal, values = f"{getattr(condition, '__name__', condition)}()", _variables(condition)
    return "\n".join([goal, *(f"  {text} is {value}" for text, value in values.items())])


def _body_of(function: FunctionType) -> ast.expr | None:
    """Of the lambdas on its line, the innermost that holds all of its code."""
    code = function.__code__
    places = [(line, start) for line, _, start, end in code.co_positions() if line and start and end]
    bodies = [
        node.body
        for node in ast.walk(ast.parse("".join(linecache.getlines(code.co_filename))))
        if isinstance(node, ast.Lambda) and (code.co_name, code.co_firstlineno) == ("<lambda>", node.lineno)
        if all(
            (node.lineno, node.col_offset) <= each <= (node.end_lineno, node.end_col_offset)
            for each in places
        )
    ]
    return bodies[-1] if bodies else None


def _parts(node: ast.expr) -> Iterator[ast.expr]:
    match node:
        case ast.BoolOp(values=inner):
            pass
        case ast.Compare(left=left, comparators=others):
            inner = [left, *others]
        case ast.UnaryOp(op=ast.Not(), operand=operand):
            inner = [operand]
        case ast.Call(func=ast.Name(id="all" | "any" | "len" | "sum"), args=[argument]):
            yield node
            inner = [argument.generators[0].iter if isinstance(argument, ast.GeneratorExp) else argument]
        case _:
            yield node
            inner = []
    for each in inner:
        yield from _parts(each)


def _variables(function: Callable[[], object]) -> dict[str, str]:
    def keep(frame: FrameType, event: str, _: object) -> None:
        if event == "return" and frame.f_code is getattr(function, "__code__", None):
            found.update(frame.f_locals)

    found: dict[str, object] = {}
    sys.setprofile(keep)
    answer = _value(function)
    sys.setprofile(None)
    return {name: repr(each)[:_LONGEST] for name, each in found.items() if not callable(each)} | {
        "it": answer
    }


def _value(compute: Callable[[], object]) -> str:
    try:
        value = compute()
        return repr(list(value) if inspect.isgenerator(value) else value)[:_LONGEST]
    except Exception as error:
        return f"unknown: {error!r}"
