"""Finding a server's processes in the process table."""

import subprocess
import sys

import psutil

from switchback.deploy import processes
from switchback.deploy.bundle import Bundle


def test_a_process_is_found_though_another_had_its_id_at_the_last_look(tmp_path, monkeypatch):
    bundle = Bundle(tmp_path)
    monkeypatch.setattr(processes, "etcd_mark", lambda _: f"-X{tmp_path}")
    command = [sys.executable, processes.etcd_mark(bundle), "-c", "print(flush=True); open(0).read()"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        (listed,) = (each for each in psutil.process_iter() if each.pid == child.pid)
        pid, began_s = listed._ident  # Only root can choose an id, so psutil's memory of it is changed.
        listed._ident = pid, began_s - 60
        assert processes.find([bundle]) == {bundle: {psutil.Process(child.pid): "etcd"}}


def test_a_process_whose_id_is_reused_while_it_is_read_is_passed_over(tmp_path, monkeypatch):
    """psutil finds its file gone, and then finds the next process's, so it takes that for a fault."""
    opened = psutil._common.open_binary

    def open_binary(path):
        return opened(tmp_path / "gone" if path == "/proc/1/stat" else path)

    monkeypatch.setattr(psutil._common, "open_binary", open_binary)
    assert processes.find([bundle := Bundle(tmp_path)]) == {bundle: {}}
