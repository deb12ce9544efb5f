"""How the large run's report sorts what the machines saw."""

from verification.scenarios.large import records, timings
from verification.scenarios.large.gathered import Gathered
from verification.scenarios.large.plan import Plan

PLAN = Plan(
    start_us=10**15,
    block_us=10**7,
    machines=("host1:7400", "host2:7400"),
    observer="host0:7399",
    clusters=2,
    nodes=4,
    rate=3000,
    joiners=0,
    nodes_per_process=2,
    skew_s=0,
    seed=1,
)


def machine(dues_us, cut=None):
    flips = [records.Flip(block, False, due_us, due_us, 0, 0) for block, due_us in dues_us.items()]
    return records.Machine(flips=flips, cut=cut)


def test_flips_count_as_cut_off_only_while_their_own_machine_is(tmp_path):
    busiest = machine({1: 3000, 2: 31_000, 3: 5000}, cut=(PLAN.at_us(1.5), PLAN.at_us(2.9)))
    for index, record in enumerate([busiest, machine({1: 1000, 2: 1000, 3: 1000})]):
        records.write(record, tmp_path / records.machine_file(PLAN.name, index))
    figures = {finding.what: finding.figure for finding in timings.flips(PLAN, Gathered(PLAN, tmp_path))}
    assert figures["flips of connected app nodes"] == 5 and figures["  after the first node's, most"] == 4
    assert figures["flips of app nodes that were cut off"] == 1
    assert figures["  after the first of any node, most"] == figures["both together, most"] == 30
