"""What a measurement keeps of its labels."""

from switchback.wire.labels import LEFT_OUT, MAX_COMBINATIONS, MAX_VALUES, LabelLimit, labels_in, with_labels
from switchback.wire.limits import MAX_LABEL_CHARACTERS, MAX_METRICS


def test_labels_add_up_and_replace():
    limit = LabelLimit()
    held = limit.columns({"route": "a=b", "status": 200, "region": "eu"})
    assert labels_in(limit.columns({"status": 404, "region": None}, held)) == {
        "route": "a=b",
        "status": "404",
    }
    assert len(limit.columns({"n" * 32: "v" * 90})[0]) <= MAX_LABEL_CHARACTERS


def test_a_flood_of_values_costs_only_that_label():
    limit = LabelLimit()
    found = [labels_in(limit.columns({"user": n, "tier": "gold"})) for n in (*range(1000), 0)]
    assert [each["user"] for each in found] == [*map(str, range(MAX_VALUES)), *[""] * 800, "0"]
    assert {each["tier"] for each in found} == {"gold"}
    assert len({limit.columns({"a": a, "b": b}) for a in range(99) for b in range(99)}) < MAX_COMBINATIONS


def test_nothing_raises_and_metrics_come_first():
    for value in (object(), [], 1.5, "x" * 91, "a\nb", "\ud800", 10**5000):
        assert labels_in(LabelLimit().columns({"route": value})) == {"route": ""}
    assert LabelLimit().columns({"no name": "a"}) == (LEFT_OUT,)
    assert len(set(LabelLimit().columns(dict.fromkeys("abcdef", "x"))) - {LEFT_OUT}) == 4
    full = dict.fromkeys(map(str, range(MAX_METRICS)))
    assert with_labels(full, LabelLimit().columns({"a": 1}), 1) == full
