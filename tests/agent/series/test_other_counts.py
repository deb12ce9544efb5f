"""What counts as work on a page."""

import pytest

from switchback.agent.series.other_counts import OtherCounts


def works(page):
    others = OtherCounts()
    for number in b"1", b"2":
        others.see(page and b"\n" + page.replace(b"N", number) + b"\n")
        found = others.may_have_worked()
    return found


@pytest.mark.parametrize(
    "page",
    [
        b"asked_total N",
        b'asked_total{path="a} \\" b"} N 1700000000000',
        b'took_seconds_count{a="b"}N # {trace="x"} 1',
        b"  asked\tN.5e3\r",
        b"other nan\nasked N",
        b'{"asked.total"} 1',
        b"#" * (1 << 20),
        None,
    ],
    ids=["plain", "labels", "exemplar", "blanks", "beside NaN", "quoted", "huge", "no page"],
)
def test_a_count_that_moves_is_work_and_so_is_a_page_that_is_not_read(page):
    assert works(page)


@pytest.mark.parametrize(
    "page",
    [
        b"asked_total 7 170000000000N",
        b"# TYPE depth gauge\ndepth N",
        b"process_cpu_seconds_total N\njvm_gc_pause_seconds_count N",
        b'took_seconds{quantile="0.5"} N',
        b"# HELP asked N",
        b" " * 1_000_000,
        b"a" + b" " * 1_000_000,
        b"a{" + b'"' * 999_999,
    ],
    ids=["a time", "a gauge", "the runtime", "a quantile", "a comment", "blanks", "no value", "quotes"],
)
def test_what_is_no_work(page):
    assert not works(page)
