"""What `results` and `analyze` print first, and exit with."""

import pytest

from tests.analysis.test_files import ANALYZE, CLEAN, answer, run  # noqa: F401

SETTLED = (*ANALYZE, "--settles-within", "2m", "--block", "1h")


@pytest.mark.parametrize(
    ("options", "line", "code"),
    [
        ((), "Ship it. Treatment is better: it lowers metric by 4.9%", 0),
        (("--better", "higher"), "Do not ship. Treatment is worse: it lowers metric by 4.9%", 13),
        (("--margin", "10%"), "Choose on other grounds. There is no difference that matters", 10),
    ],
)
def test_the_first_line_and_the_exit_code_give_the_verdict(run, options, line, code):  # noqa: F811
    result = run(CLEAN, *SETTLED, *options, "--exit-code")
    assert result.stdout.startswith(line) and result.exit_code == code
    assert run(CLEAN, *SETTLED, *options).exit_code == 0


def test_caveats_that_do_not_bear_on_the_result_are_under_detail(run, answer):  # noqa: F811
    start = " ".join(answer(CLEAN, *SETTLED)["caveats"][0].split()[:5])
    assert (
        start not in run(CLEAN, *SETTLED).stdout
        and f"Also: {start}" in run(CLEAN, *SETTLED, "--detail").stdout
    )


@pytest.mark.parametrize("option", [("--margin", "x%"), ("--settles-within", "soon"), ("--block", "0")])
def test_a_bad_option_is_refused(run, option):  # noqa: F811
    result = run(CLEAN, *ANALYZE, *option)
    assert result.exit_code == 1 and (option[0] in result.stderr or option[1] in result.stderr)
