"""For faults that rest on a race inside etcd, which no test can drive. One lucky run shows no fix."""

from verification.harness import sandbox

RUNS = 8


def each_run(module, folder, *arguments):
    """Yield what the sandboxed program prints."""
    for number in range(RUNS):
        (own := folder / str(number)).mkdir()
        result = sandbox.run(module, own, *arguments)
        result.check_returncode()
        yield result.stdout.strip()
