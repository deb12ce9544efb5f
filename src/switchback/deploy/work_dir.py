"""Running a server from a bundle that it may not write, or with the operator's own certificate.

The server runs from a folder of links to those files, and keeps its own notes there, but for the one that
must outlast a reboot. Links, and not copies, since a certificate is renewed in place.
"""

from pathlib import Path

from switchback.deploy.bundle import HAD_DATA, Bundle
from switchback.deploy.certificates import check_own_certificate
from switchback.deploy.claims import is_claimed
from switchback.durable import make_folder, write_secret
from switchback.errors import InputError


def linked_bundle(source: Bundle, work_dir: Path, own: tuple[Path, Path] | None) -> Bundle:
    """`own` is a certificate and its key."""
    linked = Bundle(work_dir)
    if is_claimed(linked):
        raise InputError(f"A server is already running from {work_dir}.")
    if work_dir.exists() and work_dir.samefile(source.folder):
        raise InputError("--work-dir must be another folder than the bundle.")
    links: dict[Path, Path | None] = {
        linked.machine_file: source.machine_file,
        linked.authority_file: source.authority_file,
        linked.identity_file: source.identity_file,
        **dict(zip(linked.own_files, own or (None, None), strict=True)),
    }
    if taken := [link for link in links if link.exists() and not link.is_symlink()]:
        raise InputError(f"--work-dir would replace {taken[0]}. Name an empty folder.")
    if own:
        check_own_certificate(*own, source.authority_file, source.machine().server.host)
    try:
        make_folder(work_dir)
        for link, file in links.items():
            link.unlink(missing_ok=True)
            if file:
                link.symlink_to(file.absolute())
        if (note := work_dir / HAD_DATA).exists() and note != linked.had_data_file:  # As 0.4.0 left it.
            write_secret(linked.had_data_file, note.read_bytes())
            note.unlink()
    except OSError as error:
        raise InputError(f"Cannot write in --work-dir: {error}") from error
    return linked
