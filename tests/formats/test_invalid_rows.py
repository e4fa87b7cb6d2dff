"""--max-invalid-rows, and the arrays and columns beside the features."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import predict_files
from dualgap.errors import InvalidInputError
from dualgap.formats import libsvm
from dualgap.formats.csv import delimited
from dualgap.formats.readers import describe_source, open_source, read_batches, read_source
from dualgap.rows.sparse_rows import concatenate_rows
from dualgap.schema.specification import ReadOptions
from tests.formats.comparison import create_model, read_file, write_file

ROW_COUNT, INVALID_ROWS = 100, [3, 4, 40, 77, 99]
ARRAYS = {"data": [1, 1], "indices": [0, 0], "indptr": [0, 1, 2], "shape": [2, 1], "labels": [1, 0]}


def write_invalid_rows(path):
    """Label each row with its index. Return the line or row number of row 0."""
    labels = np.arange(ROW_COUNT)
    values = np.where(np.isin(labels, INVALID_ROWS), np.inf, 0.5)
    if path.suffix in (".csv", ".svm"):
        template = "{},0.5,a\n" if path.suffix == ".csv" else "{} 1:0.5\n"
        lines = [template.format(label).encode() for label in labels]
        invalid_lines = b"1,x,a\n", b"1,2\n", b"y,1,a\n", b"1,1,\xff\n", b"1,inf,a\n"
        for row, line in zip(INVALID_ROWS, invalid_lines, strict=True):
            lines[row] = line
        write_file(path, (b"label,n,c\n" if path.suffix == ".csv" else b"\n") + b"".join(lines))
        return 2
    if path.suffix == ".npz":
        arrays = {"indices": np.isinf(values) * 5, "indptr": np.arange(ROW_COUNT + 1)}
        np.savez(path, data=labels, shape=[ROW_COUNT, 1], labels=labels, **arrays)
    elif path.stem == "table":
        pq.write_table(pa.table({"label": labels, "n": values}), path, row_group_size=30)
    else:
        lists = {"indices": [[0]] * ROW_COUNT, "values": values[:, None].tolist()}
        pq.write_table(pa.table({"label": labels, **lists}), path, row_group_size=30)
    return 1


@pytest.mark.parametrize("chunk_byte_count", [50, 10_000])
@pytest.mark.parametrize("name", ["a.csv", "a.svm", "a.npz", "table.parquet", "lists.parquet"])
def test_invalid_rows_are_skipped_counted_and_reported(
    tmp_path, monkeypatch, caplog, name, chunk_byte_count
):
    for module in (delimited, libsvm):
        monkeypatch.setattr(module, "CHUNK_BYTE_COUNT", chunk_byte_count)
    first_position = write_invalid_rows(path := tmp_path / name)
    source = open_source(path, ReadOptions(max_invalid_rows=5))
    rows = concatenate_rows(list(read_source(source, 2)))
    assert rows.labels.tolist() == [row for row in range(ROW_COUNT) if row not in INVALID_ROWS]
    assert source.invalid_row_count == 5
    positions = [int(record.args[1].split()[1]) for record in caplog.records]
    assert positions == [row + first_position for row in INVALID_ROWS]
    with pytest.raises(InvalidInputError, match=f" {positions[-1]}: .*--max-invalid-rows 4"):
        read_file(path, max_invalid_rows=4)
    with pytest.raises(InvalidInputError, match=name):
        read_file(path)


def test_every_line_that_a_stray_quote_joins_counts(tmp_path):
    path = write_file(tmp_path / "a.csv", 'label,a\n1,"x\ny"\n2,"x\n3,x\n4,x",y\n5,x\n')
    assert read_file(path, max_invalid_rows=3).labels.tolist() == [1, 5]
    with pytest.raises(InvalidInputError, match="line 6"):
        read_file(path, max_invalid_rows=2)


def test_predictions_never_skip_a_row(tmp_path):
    path = write_file(tmp_path / "a.svm", "1 0:x\n1 0:1\n")
    with pytest.raises(InvalidInputError, match="line 1"):
        list(predict_files(path, create_model([1]), ReadOptions(max_invalid_rows=5)))


@pytest.mark.parametrize("name", ["sample_weight", "offset", "weights"])
def test_unknown_array_is_refused(tmp_path, name):
    np.savez(tmp_path / "a.npz", **ARRAYS, **{name: [1, 2]})
    with pytest.raises(InvalidInputError, match=f"array '{name}' is unknown"):
        read_file(tmp_path / "a.npz")


def test_offsets_of_indexed_formats_are_stored_and_scored(tmp_path):
    columns = {"label": [1, 0], "indices": [[0], [0]]}
    np.savez(tmp_path / "a.npz", **ARRAYS, offsets=[0.5, -4])
    pq.write_table(pa.table(columns | {"Bias": [0.5, -4]}), tmp_path / "a.parquet")
    options = ReadOptions(offset_column="bias")
    model = create_model([1], "squared", describe_source(tmp_path / "a.parquet", options)[0])
    assert read_file(tmp_path / "a.npz").base_margins.tolist() == [0.5, -4]
    assert [part.tolist() for part in predict_files(tmp_path, model)] == [[1.75, -2.75]] * 2
    np.savez(tmp_path / "a.npz", **ARRAYS)
    pq.write_table(pa.table(columns), tmp_path / "a.parquet")
    for path in (*tmp_path.iterdir(), write_file(tmp_path / "a.svm", "1 0:1\n")):
        with pytest.raises(InvalidInputError, match="'bias'"):
            list(predict_files(path, model))


def test_groups_follow_the_retained_rows(tmp_path):
    (tmp_path / "day=1").mkdir()
    path = write_file(tmp_path / "day=1/a.csv", "label,w,a\n1,1,True\n1,0,x\n?,1,y\n0,2,\n")
    options = ReadOptions(weight_column="w", max_invalid_rows=1)
    for name, expected in (("A", ["True", ""]), ("day", ["1", "1"])):
        batches = read_batches(open_source(path, options, group_column=name), 1)
        assert [text for batch in batches for text in batch.groups.to_pylist()] == expected
