import re
import shutil

from dualgap import LocalCluster
from dualgap.cli.main import main
from tests.helpers import wait_until


def test_commands_that_a_failed_start_advises_admit_an_empty_disk(tmp_path, capsys):
    start_command = ["cluster", "start", "--directory", str(tmp_path)]
    with LocalCluster.start(tmp_path, 1, server_count=2, is_detached=True) as cluster:
        # A server that starts after the leader becomes a witness shortly after it is live.
        directory = tmp_path / "coordinator-0" / "witnesses"
        wait_until(lambda: any(b"server-1" in path.read_bytes() for path in directory.iterdir()))
        cluster.stop()
        shutil.rmtree(tmp_path / "server-1")
        assert main(start_command) == 4
        declaration, restart = re.findall("`dualgap (.*?)`", capsys.readouterr().err)
        assert main(restart.replace("DIR", str(tmp_path)).split()) == 0
        assert main([*declaration.split(), "--cluster", cluster.url]) == 0
        assert main(start_command) == 0
