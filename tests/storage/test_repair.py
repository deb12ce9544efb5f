"""Every pack returns to three good copies with no operator, and health tells the truth meanwhile."""

import asyncio

import pytest

from switchback.errors import UnavailableError
from switchback.segments import pack
from switchback.segments.replicated import index, inventory, local, repair, writer
from tests.storage.simulated import Install
from verification.simulation.loop import simulated


@pytest.fixture(autouse=True)
def small_packs(monkeypatch):
    monkeypatch.setattr(writer, "PACK_BYTES", 20_000)
    monkeypatch.setattr(pack, "WINDOW_BYTES", 1500)
    monkeypatch.setattr(local, "INVENTORY_PAGE", 3)


async def fill(install: Install, names: str, rounds: int = 10) -> None:
    for _ in range(rounds):
        for name in names:
            await install.put(name)
        await asyncio.sleep(0.25)
    await asyncio.sleep(repair.MIN_SAVE_S + repair.ROUND_S)


def packs_of(disk) -> list[str]:
    return [name for name in disk.durable if pack.is_name(name)]


def empty(disk, old):
    disk.restore({})


def roll_back(disk, old):
    disk.restore(old)


def roll_back_packs_only(disk, old):
    disk.restore(old | {name: disk.durable[name] for name in index.FILES})


def cut_inside_frames(disk, old):
    for name in packs_of(disk):
        disk.truncate(name, len(disk.durable[name]) // 2)


def corrupt_everything(disk, old):
    for name, file in disk.durable.items():
        for offset in (5, len(file) // 2, len(file) - 1):
            disk.corrupt(name, offset)


def corrupt_packs(disk, old):
    for name in packs_of(disk):
        disk.corrupt(name, len(disk.durable[name]) // 3)


HARMS = [empty, roll_back, roll_back_packs_only, cut_inside_frames, corrupt_everything, corrupt_packs]


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("restart", [True, False])
@simulated
async def test_one_disk_after_another_is_harmed_and_refilled(harm, restart):
    install = Install("abc")
    await fill(install, "abc")
    old = {name: disk.snapshot() for name, disk in install.disks.items()}
    await fill(install, "abc")
    for name, disk in install.disks.items():
        if restart:
            install.kill(name)
            install.start(name)
        harm(disk, old[name])
        assert install.fewest_copies() == 2
        await asyncio.sleep(15 if restart else repair.MIN_SCRUB_REST_S + 15)
        assert install.fewest_copies() == 3
        assert install.reports_whole()


@simulated
async def test_a_server_that_was_down_catches_up_while_puts_go_on():
    install = Install("abc")
    await fill(install, "abc")
    install.kill("c")
    await fill(install, "ab")
    assert install["a"].health().short_packs == install["a"].health().packs
    install.start("c")
    assert install["c"].health().short_packs is None
    for _ in range(60):
        await install.put("a")
        await asyncio.sleep(0.25)
    assert install.fewest_copies() == 3
    assert install.reports_whole()


@simulated
async def test_a_pack_that_is_being_written_is_neither_short_nor_fetched(monkeypatch):
    monkeypatch.setattr(writer, "PACK_BYTES", 1 << 20)
    install = Install("abc")
    install.disks["c"].sync_s = 0.5
    await asyncio.sleep(5)
    for _ in range(200):
        await install.put("a")
        assert install.reports_whole()
        await asyncio.sleep(0.1)
    assert not any(method == "read" for method, _ in install.calls)


@simulated
async def test_a_removed_servers_share_moves_to_the_rest_and_a_restart_moves_nothing():
    install = Install("abcde")
    await fill(install, "abcde", 30)
    install.kill("e")
    await asyncio.sleep(inventory.ABSENCE_S - 10)
    install.start("e")
    await asyncio.sleep(30)
    install.remove("a")
    await asyncio.sleep(20)
    assert {len(install.holders(ref)) for ref, _ in install.acknowledged} == {3}
    assert install.reports_whole()


@simulated
async def test_a_long_absence_is_made_up_for_by_servers_that_have_room():
    install = Install("abcde")
    await fill(install, "abcde", 30)
    install.kill("e")
    install.disks["d"].others_bytes = 1 << 30
    await asyncio.sleep(inventory.ABSENCE_S + 20)
    assert all(len(install.holders(ref).replace("e", "")) >= 3 for ref, _ in install.acknowledged)
    assert install.reports_whole()


@simulated
async def test_a_new_server_becomes_the_third_copy():
    install = Install("ab")
    await fill(install, "ab")
    assert install.reports_whole()
    install.start("c")
    await asyncio.sleep(15)
    assert install.fewest_copies() == 3


@simulated
async def test_a_server_that_knows_no_others_does_not_call_its_one_copy_enough():
    install = Install("ab")
    await install.put("a")
    install.remove("b")
    await asyncio.sleep(10)
    assert install["a"].health().short_packs == 1


@simulated
async def test_three_damaged_copies_make_three_whole_ones():
    install = Install("abc")
    refs = await install.put("a", 6)
    await asyncio.sleep(10)
    for name, damaged in {"a": (0, 1, 3), "b": (1, 2, 5), "c": (0, 2, 3)}.items():
        for at in damaged:
            install.disks[name].corrupt(refs[at].pack, refs[at].offset - 1)
    await asyncio.sleep(repair.MIN_SCRUB_REST_S + 15)
    assert install.fewest_copies() == 3


@simulated
async def test_a_frame_that_is_lost_everywhere_is_reported_and_holds_up_no_other():
    install = Install("abc")
    first, lost, last = await install.put("a")
    await asyncio.sleep(10)
    for name in "ab":
        install.disks[name].corrupt(lost.pack, lost.offset)
    before = bytes(install.disks["a"].durable[lost.pack])
    install.disks["c"].restore({})
    await asyncio.sleep(25)
    assert [install.holders(ref) for ref in (first, lost, last)] == ["abc", "", "abc"]
    assert install.disks["a"].durable[lost.pack] == before
    health = install["c"].health()
    assert (health.short_packs, install["c"].survey.lost_bytes) == (
        1,
        {lost.pack: pack.HEADER.size + lost.size},
    )


@simulated
async def test_a_pack_that_expired_after_the_last_index_is_reported_as_no_loss():
    install = Install("a")
    (ref,) = await install.put("a", 1)
    await install["a"].local.save()
    install.kill("a")
    await install.disks["a"].delete(ref.pack)
    install.start("a")
    await asyncio.sleep(10)
    health = install["a"].health()
    assert install["a"].survey.lost_bytes and (health.lost_bytes, health.logs_checked) == (0, False)


@simulated
async def test_damage_that_one_reader_meets_starts_a_scrub_of_the_whole_disk():
    install = Install("abc")
    await fill(install, "a", 20)
    first, last = install.acknowledged[0][0], install.acknowledged[-1][0]
    for ref in (first, last):
        install.disks["a"].corrupt(ref.pack, ref.offset)
    await install["a"].get(first)
    await asyncio.sleep(12)
    assert install.fewest_copies() == 3


@simulated
async def test_the_only_copy_is_trusted_again_when_a_read_error_passes():
    install = Install("a")
    await fill(install, "a")
    install.disks["a"].reads_fail = True
    await asyncio.sleep(repair.MIN_SCRUB_REST_S + 10)
    assert install["a"].survey.lost_bytes
    install.disks["a"].reads_fail = False
    await asyncio.sleep(repair.MIN_SCRUB_REST_S + 10)
    assert (install["a"].survey.lost_bytes, install.reports_whole()) == ({}, True)


@pytest.mark.parametrize("restart", [True, False])
@simulated
async def test_bytes_whose_sync_failed_do_not_count_though_they_can_be_read(restart):
    install = Install("abc")
    install.disks["c"].syncs_fail = True
    await fill(install, "a", 1)
    assert install["a"].health().short_packs == 1
    assert install["c"].health().failure == "Input/output error"
    install.disks["c"].syncs_fail = False
    if restart:
        install.kill("c")
        install.start("c")
    await asyncio.sleep(15)
    assert install.fewest_copies() == 3


@simulated
async def test_a_restart_reads_the_index_and_rewrites_nothing(monkeypatch):
    monkeypatch.setattr(repair.Repair, "_scrub", lambda self: asyncio.sleep(0))
    install = Install("abc")
    await fill(install, "abc", 50)
    install.kill("a")
    disk = install.disks["a"]
    index_bytes = sum(len(disk.durable.get(name, b"")) for name in index.FILES)
    install.start("a")
    await asyncio.sleep(60)
    assert install.reports_whole()
    assert disk.read_bytes == index_bytes


@simulated
async def test_frames_that_cannot_be_read_at_the_start_are_not_forgotten():
    install = Install("abc")
    install.kill("c")
    await install.put("a")
    for name in "ab":
        install.kill(name)
    install.disks["a"].restore({})
    install.disks["b"].reads_fail = True
    for name in "abc":
        install.start(name)
    await asyncio.sleep(10)
    assert install["b"].health().short_packs == 1
    install.disks["b"].reads_fail = False
    await asyncio.sleep(repair.REREAD_S + 10)
    assert install.fewest_copies() == 3


@pytest.mark.parametrize("seed", range(40))
@simulated
async def test_random_faults_lose_nothing_acknowledged(seed):
    await random_faults(seed)


async def random_faults(seed: int) -> int:
    """Any number of crashes, cuts and failing disks at once. Bytes are destroyed on one disk at a time."""
    install = Install("abcde"[: 3 + seed % 3], seed)
    rng, names = install.rng, list(install.disks)

    async def write(name: str) -> None:
        while True:
            await asyncio.sleep(rng.uniform(0, 1))
            try:
                refs = await install.put(name, rng.randint(1, 3))
            except UnavailableError:
                continue
            assert all(len(set(install.holders(ref)) | harmed) >= 2 for ref in refs)

    def start(name: str) -> None:
        install.start(name)
        writers.append(install.servers[name].spawn(write(name)))

    def stop(name: str, power: bool) -> None:
        if name in install.servers:
            install.kill(name)
        if power:
            install.disks[name].lose_power()
        if rng.random() < 0.5:
            install.not_live.add(name)

    old = {name: {} for name in names}
    for _ in range(2):
        harmed: set[str] = set()
        victim = rng.choice(names)
        writers = [install.servers[name].spawn(write(name)) for name in names]
        for _ in range(15):
            await asyncio.sleep(rng.expovariate(0.5))
            name, other = rng.sample(names, 2)
            disk = install.disks[name]
            match rng.choice(["stop", "start", "start", "blackout", "cut", "disk", "mend", "mend", "harm"]):
                case "stop":
                    stop(name, power=rng.random() < 0.5)
                case "start" if name not in install.servers:
                    start(name)
                case "blackout":
                    for each in names:
                        stop(each, power=True)
                    await asyncio.sleep(1)
                    for each in names:
                        start(each)
                case "cut":
                    install.cut.add((name, other))
                    install.delay_s = rng.choice([0.002, 0.3])
                case "disk":
                    faults = [{"syncs_fail": True}, {"reads_fail": True}, {"others_bytes": 1 << 30}]
                    vars(disk).update(rng.choice([*faults, {"sync_s": 0.4}, {"sync_s": 6}]))
                case "mend":
                    install.cut.clear()
                    _mend(disk)
                case "harm":
                    harmed.add(victim)
                    _harm(install.disks[victim], old[victim], rng)

        install.cut.clear()
        install.delay_s = 0.002
        for name in names:
            _mend(install.disks[name])
            old[name] = install.disks[name].snapshot()
            if name not in install.servers:
                start(name)
        await asyncio.sleep(15)
        await install.put(rng.choice(names))
        for task in writers:
            task.cancel()
        await asyncio.sleep(repair.MIN_SCRUB_REST_S + 30)
        assert install.fewest_copies() >= 3
        # A put that failed may have left its only copy on the harmed disk.
        stores = [install[name] for name in names]
        assert all(store.health().short_packs == 0 or store.survey.lost_bytes for store in stores)
    for ref, segment in install.acknowledged:
        assert await install[rng.choice(names)].get(ref) == segment
    return len(install.acknowledged)


def _mend(disk) -> None:
    vars(disk).update(syncs_fail=False, reads_fail=False, others_bytes=0, sync_s=0.005)


def _harm(disk, old, rng) -> None:
    files = [name for name, file in disk.durable.items() if file]
    if files and rng.random() < 0.6:
        for name in rng.choices(files, k=5):
            if size := len(disk.durable[name]):
                rng.choice([disk.corrupt, disk.truncate])(name, rng.randrange(size))
    else:
        disk.restore(rng.choice([{}, old]))


@simulated
async def test_a_file_that_cannot_be_written_holds_up_no_other_and_is_filled_later():
    install = Install("abc")
    install.kill("c")
    install.not_live.add("c")
    await fill(install, "ab")
    disk, (bad, *others) = install.disks["c"], sorted(packs_of(install.disks["a"]))
    write, failures = disk.write, []

    async def failing(name, offset, data):
        if name == bad:
            failures.append(name)
            raise OSError(5, "Input/output error")
        return await write(name, offset, data)

    disk.write = failing
    install.start("c")
    await asyncio.sleep(30)
    assert len(others) > 2 and sorted(packs_of(disk)) == others
    await asyncio.sleep(600)
    assert 3 < len(failures) < 30
    disk.write = write
    await asyncio.sleep(repair.MAX_REWRITE_PAUSE_S + 10)
    assert install.fewest_copies() == 3


@pytest.mark.parametrize("whole_copies", [1, 2])
@simulated
async def test_a_file_that_cannot_be_written_is_replaced_if_two_others_have_it_all(whole_copies):
    install = Install("abc")
    await fill(install, "abc")
    await asyncio.sleep(30)
    disk, bad = install.disks["c"], min(packs_of(install.disks["c"]))
    write, old_file = disk.write, disk.cache[bad]

    async def failing(name, offset, data):
        if disk.cache.get(name) is old_file:
            raise OSError(5, "Input/output error")
        return await write(name, offset, data)

    disk.write = failing
    disk.corrupt(bad, len(old_file) - 1)
    if whole_copies == 1:
        install.kill("b")
    await asyncio.sleep(600)
    assert (disk.cache[bad] is old_file) == (whole_copies == 1)
    if whole_copies == 1:
        install.start("b")
        await asyncio.sleep(repair.MAX_REWRITE_PAUSE_S + 30)
    assert install.fewest_copies() == 3 and install.reports_whole()


@simulated
async def test_a_write_into_a_file_that_is_being_replaced_does_not_count():
    install = Install("abc")
    (ref,) = await install.put("a", count=1)
    await asyncio.sleep(10)
    local, frames = install["c"].local, bytes(install.disks["a"].cache[ref.pack])
    writing = asyncio.create_task(local.write(ref.pack, 0, frames))
    await asyncio.sleep(0.001)
    await local.discard(ref.pack)
    with pytest.raises(UnavailableError, match="replaced"):
        await writing
    assert not local.copy(ref.pack).good


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_a_growing_pack_is_refilled_where_its_writer_writes(seed, monkeypatch):
    async def write(seconds):
        for _ in range(4 * seconds):
            (ref,) = await install.put("a", 1, 100)
            await asyncio.sleep(0.25)
        return ref

    monkeypatch.setattr(writer, "PACK_BYTES", 1 << 20)
    install = Install("abcd", seed)
    away = install.holders(await write(1))[-1]
    install.kill(away)
    missed = await write(70)
    install.start(away)
    assert away in install.holders(await write(20))
    assert away in install.holders(missed)
