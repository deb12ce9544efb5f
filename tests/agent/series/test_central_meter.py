"""A store's raw samples, with no network. Blocks last 100 s, and samples come within 30 s of each other."""

import json
import math
import random
from collections import Counter, defaultdict

import msgspec
import pytest

from switchback.agent.central.meter import ClusterMeter
from switchback.agent.central.queries import selectors_for, spellings
from switchback.agent.central.stored import Matrix
from switchback.agent.series.stamps import Past, Stamps
from switchback.clock import Interval, TimeBounds
from switchback.node.stamper import GrantState
from switchback.spans import union
from switchback.wire.batch import Death
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.series import SeriesRule, Vanishing
from switchback.wire.stamp import Status
from tests.agent.series.meters import ERROR, MS, S, T, gauge, ratio, rules, us

TIMES = range(5, 360, 10)


class Bench:
    def __init__(self, *its_rules, replica_label="copy"):
        self._rules, self._samples = its_rules, []
        self.values, self.uncertain, self.vanished, self.deaths = defaultdict(list), [], [], []
        self.excluded = Counter()
        self.meter = ClusterMeter(us(0), 30 * S, "cluster", replica_label)

    def store(self, name, value_at, times=TIMES, arrives=lambda at_s: at_s, instance="p", **labels):
        metric = json.dumps({"__name__": name, "cluster": "a", "instance": instance, **labels})
        self._samples += [(at_s, arrives(at_s), metric, value_at(at_s)) for at_s in times]

    def run(self, until_s=350):
        run = GrantedRun(1, 0, bytes([0, 1] * 3), ({}, {}), self._rules)
        grant, past = ExperimentGrant("e", us(0), 100 * S, 900 * S, us(900), False, (run,)), Past()
        for now_s in range(4, until_s, 4):
            from_us, found = self.meter.watermark_us, defaultdict(lambda: defaultdict(list))
            for at_s, arrived_s, metric, value in sorted(self._samples, key=lambda each: each[0]):
                if arrived_s <= now_s and us(at_s) > from_us - 2 * S:
                    kind, value = ("histograms", value) if isinstance(value, dict) else ("values", str(value))
                    found[metric][kind].append([T + at_s, value])
            body = json.dumps(
                {"result": [{"metric": json.loads(each), **its} for each, its in found.items()]}
            )
            stamps = Stamps(GrantState((grant,), 0, TimeBounds(0, Interval(us(now_s), us(now_s)))), 0, past)
            answer = msgspec.json.decode(body, type=Matrix).result
            asked = us(now_s), us(now_s)
            self._keep(self.meter.take(answer, rules(*self._rules), stamps, us(now_s), asked), from_us)
        return self

    def _keep(self, settled, from_us):
        for rows in (rows for part in settled.parts for rows in part.rows):
            assert list(rows.times_us) == sorted(rows.times_us) and rows.times_us[0] >= from_us
            for metric, values in rows.columns.items():
                if rows.stamps[0].status is Status.CONFIRMED:
                    self.values[metric, rows.stamps[0].block] += values
                else:
                    self.excluded[metric, rows.stamps[0].block] += len(values)
        assert all(each.last_us >= from_us for each in settled.vanished)
        self.vanished += settled.vanished
        self.uncertain += settled.uncertain
        self.deaths += settled.deaths

    def total(self, metric, block):
        return len(self.values[metric, block]), pytest.approx(sum(self.values[metric, block]))

    def valid(self, metric, block):
        return [each for each in self.values[metric, block] if math.isfinite(each)]

    def named(self):
        """After the first samples."""
        spans = union((each.from_us, each.to_us + 1) for each in self.uncertain if each.to_us > us(10))
        return [tuple(round(at_us / S - T) for at_us in span) for span in spans]


def test_an_interval_that_crosses_a_flip_is_in_neither_block():
    bench = Bench(ERROR)
    bench.store("asked_total", lambda at_s: 9000 + 10 * at_s, code="200")
    bench.store("asked_total", lambda at_s: min(max(at_s - 100, 0), 100), code="500")
    bench.run()
    assert [bench.total("error", block) for block in range(3)] == [(900, 0), (990, 90), (900, 0)]
    assert not bench.named() and not bench.vanished


@pytest.mark.parametrize("seed", range(5))
def test_samples_that_come_late_and_part_by_part_all_count(seed):
    bench, chance, grown = (
        Bench(MS, ratio("error", 'took_count{code="500"}', "took_count")),
        random.Random(seed),
        {},
    )
    for pod, code in (("p", "200"), ("p", "500"), ("q", "200"), ("q", "500")):
        own = grown[pod, code] = Counter({at_s + (pod == "q"): chance.randrange(40) for at_s in TIMES})
        parts = [
            ("_sum", 0.5, {}),
            ("_count", 2, {}),
            ("_bucket", 1, {"le": "0.1"}),
            ("_bucket", 2, {"le": "1"}),
        ]
        for part, factor, labels in parts:
            bench.store(
                f"took{part}",
                {at_s: factor * sum(n for at, n in own.items() if at <= at_s) for at_s in own}.get,
                own,
                lambda at_s, lag_s=chance.uniform(0, 19): at_s + lag_s,  # noqa: B008
                pod,
                code=code,
                **labels,
            )
    bench.run()
    for block in 1, 2:
        inside = {
            key: sum(n for at_s, n in its.items() if 10 < at_s - 100 * block < 100)
            for key, its in grown.items()
        }
        count, errors = sum(inside.values()), inside["p", "500"] + inside["q", "500"]
        assert bench.total("ms", block) == (2 * count, 500 * count)
        assert bench.total("error", block) == (2 * count, 2 * errors)
        assert bench.total("high", block) == (2 * count, 1100 * count)
    assert not bench.vanished and all(to_s < 100 for _, to_s in bench.named())


def test_a_new_store_s_first_histograms_count_from_their_first_scrape_as_its_counters_do():
    bench = Bench(ERROR, MS)
    bench.store("up", lambda _: 1)
    for name in "asked_total", "took_count", "took_sum":
        bench.store(name, lambda at_s: at_s, code="200")
    assert len(bench.run().values["ms", 0]) == len(bench.values["error", 0]) == 90 and not bench.named()


@pytest.mark.parametrize("offsets_s", [(0.003, 0, 0.002), (-4, -1, -7), (0.003, 0, 4)])
def test_samples_with_times_of_their_own_all_count(offsets_s):
    bench = Bench(ERROR)
    bench.store("up", lambda _: 1)
    times = [at_s + offsets_s[n % 3] for n, at_s in enumerate(TIMES)]
    bench.store("asked_total", lambda at_s: round(10 * at_s), times, code="200")
    assert len(bench.run().valid("error", 1)) >= 780 and not bench.named() and not bench.deaths


def test_the_watermark_waits_while_a_cluster_s_samples_are_held_up():
    def stalled():
        bench = Bench(ERROR)
        bench.store(
            "asked_total",
            lambda at_s: at_s,
            arrives=lambda at_s: at_s if at_s < 120 else max(at_s, 300),
            code="200",
        )
        return bench

    assert stalled().run(290).meter.watermark_us == us(85)
    bench = stalled().run()
    assert bench.total("error", 1) == bench.total("error", 2) == (90, 0)
    assert not bench.vanished and not bench.named()


@pytest.mark.parametrize("has_marker", [False, True], ids=["prometheus", "victoria-metrics"])
def test_a_replaced_pod_is_one_vanishing_and_its_loss_has_its_own_size(has_marker):
    bench = Bench(ERROR)
    bench.store("asked_total", lambda at_s: 100 * at_s, code="200", instance="steady")
    for code in "200", "500":
        bench.store(
            "asked_total",
            lambda at_s: at_s if at_s < 150 else "NaN",
            range(5, 150 + 10 * has_marker, 10),
            code=code,
        )
    bench.store("asked_total", lambda at_s: at_s - 178, range(185, 360, 10), code="200", instance="new")
    assert bench.run().vanished == [Vanishing(us(145), 'asked_total{instance="p"}', 2)]
    assert bench.named() == [(145, 155), (175, 185)] and bench.total("error", 1) == (9000 + 80 + 10, 40)
    assert sum(each.most for each in bench.uncertain if each.from_us > us(100)) == 20 + 7


def test_a_process_whose_counters_begin_again_has_died_and_counts_on_from_there():
    bench = Bench(ERROR)
    bench.store("asked_total", lambda at_s: at_s % 152, code="200")
    assert bench.run(300).deaths == [Death("p", us(145), us(155))]
    assert bench.named() == [(145, 155)] and bench.total("error", 1) == (80, 0)


@pytest.mark.parametrize(("counter", "errors", "named"), [("added", 7, []), ("observed", 0, [(145, 155)])])
def test_a_new_series_of_a_known_process_follows_the_rule_for_counters(counter, errors, named):
    bench = Bench(ratio("error", 'asked_total{code="500"}', "asked_total", counter))
    bench.store("asked_total", lambda at_s: at_s, code="200")
    bench.store("asked_total", lambda _: 7, range(155, 360, 10), code="500")
    valid = bench.run().valid("error", 1)  # A ratio with so much unknown is invalid in that interval.
    assert (len(valid), sum(valid)) == (97 if errors else 80, errors) and bench.named() == named


def test_a_series_that_comes_back_or_has_its_own_times_is_not_new():
    bench = Bench(ERROR)
    bench.store("asked_total", lambda at_s: at_s, code="200")
    bench.store("asked_total", lambda _: 9000, [5, 15, *range(155, 360, 10)], code="500")
    bench.store("asked_total", lambda _: 9000, range(157, 360, 10), code="503")
    assert set(bench.run().valid("error", 1)) == {0} and bench.total("error", 2) == (90, 0)
    assert (len(bench.values["error", 1]), len(bench.valid("error", 1))) == (90, 70)
    assert any(low < 150 < high for low, high in bench.named())


def test_a_hole_in_the_store_is_excluded_or_named_and_is_no_vanishing():
    bench = Bench(ERROR, gauge("pods", "up"))
    times = [at_s for at_s in TIMES if not 120 < at_s < 180]
    bench.store("asked_total", lambda at_s: at_s, times, code="200")
    bench.store("up", lambda _: 1, times)
    assert bench.run().named() == [(115, 185)] and not bench.vanished
    assert {each.metric for each in bench.uncertain if each.from_us > us(100)} == {"pods"}
    assert bench.total("error", 1) == (20, 0) and bench.total("pods", 1) == (30, 30)
    assert bench.excluded["error", 1] == 80, "the hole's 70, and the 10 across the block's edge"


def test_a_native_histogram_counts_once_beside_its_classic_form_and_may_merge_its_buckets():
    def native(at_s):
        fine = [[0, "1", "1.5", str(at_s)], [0, "1.5", "2", str(at_s)]]
        return {
            "count": str(2 * at_s),
            "sum": str(3 * at_s),
            "buckets": fine if at_s < 150 else [[0, "1", "2", str(2 * at_s)]],
        }

    bench = Bench(MS)
    bench.store("took", native)
    bench.store("took_count", lambda at_s: 2 * at_s)
    bench.store("took_sum", lambda at_s: 3 * at_s)
    assert bench.run().total("ms", 1) == (180, 270_000) and bench.total("low", 0) == (180, 225_000)
    assert not bench.named()


def test_replica_seconds_and_requests_cover_the_same_time():
    bench = Bench(gauge("pods", "replicas"), SeriesRule("n", "", "asked", 1.0, None, spread_us=S))
    for deployment in "xy":
        bench.store("replicas", lambda at_s: 3 + at_s // 100, instance="state", deployment=deployment)
    bench.store("asked_total", lambda at_s: 10 * at_s)
    bench.run()
    assert bench.total("pods", 1) == (100, 800) and bench.total("n", 1)[1] == 950  # There is no washout.


def test_a_gauge_whose_exporter_is_down_is_named_and_is_not_zero():
    bench = Bench(gauge("pods", "replicas"), ERROR)
    bench.store("replicas", lambda _: 3, [at_s for at_s in TIMES if not 120 < at_s < 250], instance="state")
    bench.store("asked_total", lambda at_s: at_s, code="200")
    ((from_s, to_s),) = bench.run().named()
    assert from_s <= 125 and to_s >= 255 and set(bench.values["pods", 1]) == {3}


@pytest.mark.parametrize("offset_s", [0, 0.001, 3])
@pytest.mark.parametrize("down_s", [(0, 0), (130, 260)], ids=["both live", "the first is down for a while"])
def test_a_pair_of_replicas_counts_once(offset_s, down_s):
    """The second's scrapes are timed later, but see less."""
    bench = Bench(ERROR, gauge("pods", "replicas"))
    first = [at_s for at_s in TIMES if not down_s[0] < at_s < down_s[1]]
    for copy, times in ("0", first), ("1", [at_s + offset_s for at_s in TIMES]):
        counts = {at_s: 100 * (at_s // 10) + 9 - int(copy) for at_s in times}
        bench.store("asked_total", counts.get, times, code="200", copy=copy)
        bench.store("replicas", lambda _: 3, times, instance="state", copy=copy)
    assert bench.run().total("error", 1) == (900 - any(down_s), 0) and bench.total("error", 2) == (900, 0)
    assert bench.total("pods", 1) == bench.total("pods", 2) == (100, 300)
    assert not bench.vanished and not bench.named()


@pytest.mark.parametrize("instance", ["p", "a gateway's"])
@pytest.mark.parametrize("offset_s", [0, 3])
@pytest.mark.parametrize("given", [None, "copy"])
def test_replicas_under_a_label_that_was_not_given_are_named_and_not_counted(given, offset_s, instance):
    bench = Bench(ERROR, MS, gauge("pods", "replicas"), replica_label=given)
    for replica, times in ("0", TIMES), ("1", [at_s + offset_s for at_s in TIMES]):
        bench.store("up", lambda _: 1, times, ha=replica)
        for name in "asked_total", "took_count", "took_sum", "replicas":
            bench.store(name, lambda at_s: at_s, times, instance=instance, code="200", ha=replica)
    assert not any(bench.run().values.values()) and bench.named()[0][1] > 300
    assert {each.metric for each in bench.uncertain} == {"error", "ms", "pods"}
    assert sum("--replica-label ha" in each.text for each in bench.meter.state().problems) == 3


def test_a_label_of_the_app_s_own_is_no_replica_s_though_another_target_is_scraped_twice():
    bench = Bench(ERROR, replica_label=None)
    bench.store("up", lambda _: 1)
    for replica in "01":
        bench.store("up", lambda _: 1, instance="q", replica=replica)
        bench.store("asked_total", lambda at_s: at_s, code="200", replica=replica)
    assert bench.run().total("error", 1) == (180, 0) and not bench.named()


def test_two_pods_with_one_instance_both_count():
    bench = Bench(ERROR, replica_label=None)
    for pod in "ab":
        bench.store("up", lambda _: 1, pod=pod)
        bench.store("asked_total", lambda at_s: at_s, code="200", pod=pod)
    assert bench.run().total("error", 1) == (180, 0) and not bench.named()


def test_a_target_whose_labels_change_is_not_scraped_twice():
    bench = Bench(ERROR, replica_label=None)
    for role, times in ("canary", TIMES[:15]), ("stable", TIMES[15:]):
        bench.store("up", lambda _: 1, times, role=role)
        bench.store("asked_total", lambda at_s: at_s, times, code="200", role=role)
    assert bench.run().total("error", 1) == (80, 0)


@pytest.mark.parametrize(("beside", "count"), [("up", 90), ("target_info", 90), ("other", 0)])
def test_a_store_that_does_not_show_who_scrapes_must_be_given_its_replica_label(beside, count):
    bench = Bench(ERROR, replica_label=None)
    bench.store(beside, lambda _: 1)
    bench.store("asked_total", lambda at_s: at_s, code="200")
    assert bench.run().total("error", 1) == (count, 0) and bool(bench.named()) == (not count)
    assert any("give --replica-label" in each.text for each in bench.meter.state().problems) == (not count)


def test_a_gauge_s_sample_from_the_guard_window_fills_no_kept_tick():
    bench = Bench(gauge("pods", "replicas"))
    bench.store("replicas", lambda at_s: 3 if at_s < 199.99 else 9, [at_s + 4.999 for at_s in TIMES])
    assert bench.run().values["pods", 1][:99] == [3] * 99


def test_one_query_serves_the_selectors_that_it_includes():
    wanted = rules(ERROR, gauge("pods", 'replicas{k8s_app="fares"}'))
    assert selectors_for(wanted, "cluster", "a", spellings(["k8s.app"])) == [
        '{__name__=~"asked|asked[._]total|asked[._]up|process[._]crashes[._]total|'
        'process[._]start[._]time[._]seconds|replicas[._]up|target[._]info|up",cluster="a"}',
        '{__name__=~"replicas",cluster="a","k8s.app"="fares"}',
        '{__name__=~"replicas",cluster="a",otel_metric_overflow="true"}',
    ]
