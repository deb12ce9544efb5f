"""No launcher acts against another member on its own view alone."""

import asyncio

import pytest

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.leadership import fitter
from switchback.deploy.etcd.lookout import View
from switchback.deploy.etcd.placeholder_members import PlaceholderMembers

QUICK, SLOW = (0.002, 0.003, 0.002), (0.002, 0.7, 0.7)


class Looks:
    def __init__(self, views):
        self.views = {name: View(dict.fromkeys(silent, 60.0)) for name, silent in views.items()}

    async def look(self):
        return self.views["a"]

    async def views_of(self, members):
        return {member: self.views[member.name] for member in members if member.name in self.views}


@pytest.mark.parametrize(
    ("names", "views", "vacated"),
    [
        ("abc", {"a": "b", "c": "b"}, "b"),
        ("abc", {"a": "b", "c": ""}, ""),
        ("abc", {"a": "b"}, ""),
        ("abcde", {"a": "bc", "d": "bc", "e": "bc"}, "bc"),
        ("abcde", {"a": "bc", "d": "b", "e": "bc"}, "b"),
        ("abcde", {"a": "bc", "d": "bc"}, ""),
    ],
)
def test_an_etcd_member_is_vacated_only_if_a_majority_hears_nothing(names, views, vacated, monkeypatch):
    members, found = [Server(name=name, host=name, port=7400) for name in names], []

    async def vacate(_, member, others):
        found.append(member.name)

    monkeypatch.setattr(PlaceholderMembers, "_make_placeholder", vacate)
    asyncio.run(PlaceholderMembers(None, Looks(views), members[0], members).before_stopping())
    assert found == list(vacated)


@pytest.mark.parametrize(
    ("mine", "theirs", "moves"),
    [
        (View({}, SLOW), View({}, QUICK), True),
        (View({"c": 9}, QUICK), View({}, QUICK), True),
        (View({"c": 9}, SLOW), View({"c": 9}, QUICK), True),
        (View({}, (0.002, 0.002, 3)), View({}, QUICK), False),
        (View({}, SLOW), View({}, SLOW), False),
        (View({}, SLOW), View({"c": 1}, QUICK), False),
        (View({"c": 9}, QUICK), View({"c": 1}, QUICK), False),
        (View({"c": 9}, QUICK), View({}, SLOW), False),
        (View({"c": 1}, QUICK), View({}, QUICK), False),
    ],
)
def test_the_lead_moves_only_to_a_fitter_machine_and_never_back(mine, theirs, moves):
    assert fitter(mine, theirs) is moves
    assert not (moves and fitter(theirs, mine))
