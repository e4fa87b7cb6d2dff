"""Commands whose version has lost its weights on every server."""

import pytest

from dualgap.cli.main import main
from dualgap.storage.records import decode_record
from dualgap.storage.weights import WeightIndex
from tests.client.problems import write_partitions
from tests.faults.lost_blobs import list_copies, open_cluster, stop_nodes
from tests.helpers import wait_until


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize("is_index_lost", [False, True])
def test_lost_weights_give_status_2_and_a_remedy(tmp_path, capsys, is_index_lost, is_warm):
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)):
        client.import_files("rows", write_partitions(tmp_path / "input", 2))
        client.train_model("model", "rows", gap=1e-2)
        digest = client.get_version("model", "certified").weights
        options = f"--cluster={cluster.urls[0]}", "--model=model"
        export = ["export", *options, f"--output={tmp_path / 'model.npz'}"]
        train = ["train", *options, "--dataset=rows", "--gap=1e-2"]
        with stop_nodes(cluster, [server]):
            assert main([*export, "--retry-timeout=1"]) == 4
            if not is_index_lost:
                disk, entry = list_copies(server, digest)[0]
                digest = decode_record(disk.read_file(*entry[:3]), WeightIndex).parts[0]
            for disk, entry in list_copies(server, digest):
                disk.write_file(entry.file_name, entry.offset, [bytes(entry.length)])
        wait_until(lambda: client.get_status().missing_blob_count, "a scrub and a scan")
        assert main(export) == 2
        assert "train the model again" in capsys.readouterr().err
        assert main([*train, "--warm-start"] if is_warm else train) == main(export) == 0
        assert client.audit_version("model", "certified").is_match
