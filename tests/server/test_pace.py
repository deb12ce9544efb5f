"""The lengths of commit cycles."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from switchback.ledger.sealing import LAPSE_US, LULL_US
from switchback.server.ingest.pace import CROWD, cycle_us

SENDERS = st.sampled_from([0, CROWD])


@given(SENDERS, st.none() | st.integers(-(10**7), 10**10))
def test_no_length_hides_a_longer_silence_than_the_ledger_allows_for(senders, due_in_us):
    length_us = cycle_us(senders, due_in_us)
    for noticed_us, always_us in (LULL_US, 1_010_000), (LAPSE_US, 1_680_000):
        assert (noticed_us // length_us + 1) * length_us <= always_us


@given(SENDERS, st.integers(5 * 10**6, 30 * 10**6))
def test_a_cycle_begins_as_a_seal_falls_due(senders, due_in_us):
    while due_in_us > 0:
        due_in_us -= cycle_us(senders, due_in_us)
    assert due_in_us == pytest.approx(0, abs=10_000)
