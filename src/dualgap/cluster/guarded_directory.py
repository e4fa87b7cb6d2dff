"""A temporary directory that not even SIGKILL leaves behind."""

import errno
import secrets
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# The background job is neither a child of the caller nor in its session.
_GUARD_SCRIPT = 'exec 3<&0; { read -r line <&3 || rm -rf -- "$0"; } &'


def delete_directory(path: Path) -> None:
    """The SQLite writer of a killed node completes its write, and may create files meanwhile."""
    while True:
        try:
            return shutil.rmtree(path)
        except OSError as error:
            if error.errno not in (errno.ENOTEMPTY, errno.ENOENT):
                raise
            if not path.exists():
                return None


@contextmanager
def guard_directory(path: Path) -> Iterator[None]:
    """Have a shell delete path unless the context exits normally."""
    command = ["/bin/sh", "-c", _GUARD_SCRIPT, str(path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True) as shell:
        shell.wait()
        yield
        shell.communicate(b"\n")


@contextmanager
def create_guarded_directory() -> Iterator[Path]:
    """Yield a new directory with mode 0700, inside guard_directory."""
    path = Path(tempfile.gettempdir(), f"dualgap-{secrets.token_hex(8)}")
    with guard_directory(path):
        path.mkdir(mode=0o700)
        yield path


@contextmanager
def create_temporary_directory() -> Iterator[Path]:
    """Like create_guarded_directory, but a normal exit deletes the directory too."""
    with create_guarded_directory() as path:
        yield path
        shutil.rmtree(path, ignore_errors=True)
