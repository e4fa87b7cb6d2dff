"""Every row of a file is read and scored once, or the file is refused."""

import bz2
import csv
import gzip
import io
import lzma
import zipfile

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from dualgap.errors import InvalidInputError
from dualgap.formats.csv import delimited
from dualgap.formats.readers import describe_source
from dualgap.schema.specification import ReadOptions
from dualgap.synthetic.writers import write_lines
from tests.formats.comparison import (
    create_file_model,
    create_model,
    hash_key,
    list_entries,
    predict_content,
    read_file,
    write_file,
)

COMPRESSORS = {
    "xz": lzma.compress,
    "bz2": bz2.compress,
    "gzip": gzip.compress,
    "zstd": lambda content: pa.compress(content, "zstd", asbytes=True),
    "lz4": lambda content: pa.compress(content, "lz4", asbytes=True),
}
LIBSVM_PART = "".join(f"{index % 2} {index}:1\n" for index in range(300)).encode()


@pytest.fixture
def path(tmp_path):
    return tmp_path / "rows.csv"


@pytest.mark.parametrize("codec", COMPRESSORS)
def test_all_streams_are_read(tmp_path, codec):
    streams = map(COMPRESSORS[codec], (b"", LIBSVM_PART, b"", LIBSVM_PART, b""))
    padding = bytes(20_000 if codec == "xz" else 0)
    path = write_file(tmp_path / "a", padding.join(streams) + padding)
    assert read_file(path).row_count == 600


@pytest.mark.parametrize("damage", ["signature", "truncation", "plain_text"])
@pytest.mark.parametrize("codec", COMPRESSORS)
def test_damaged_later_stream_is_refused(tmp_path, codec, damage):
    stream = COMPRESSORS[codec](LIBSVM_PART)
    tails = {"signature": b"x" + stream[1:], "truncation": stream[:-9], "plain_text": LIBSVM_PART}
    with pytest.raises(InvalidInputError, match="a: cannot"):
        read_file(write_file(tmp_path / "a", stream + tails[damage]))


@pytest.mark.parametrize("last_values", [[2.5, 3.5], []])
def test_concatenated_parquet_files_are_refused(tmp_path, last_values):
    parts = []
    for values in ([0.5, 1.5], last_values):
        column = pa.array(values, pa.float64())
        pq.write_table(pa.table({"label": column, "x": column}), tmp_path / "a", compression="none")
        parts.append((tmp_path / "a").read_bytes())
    with pytest.raises(InvalidInputError, match=f"Parquet file starts at byte {len(parts[0])};"):
        read_file(write_file(tmp_path / "a", b"".join(parts)))


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_npz_file_with_unread_content_is_refused(tmp_path):
    path = tmp_path / "a.npz"
    np.savez(path, data=[1], indices=[0], indptr=[0, 1], shape=[1, 1], labels=[1])
    content = path.read_bytes()
    with zipfile.ZipFile(path, "a") as archive:
        archive.comment = b"comment"
    assert read_file(path).row_count == 1
    with zipfile.ZipFile(path, "a") as archive:
        archive.writestr("labels.npy", archive.read("labels.npy"))
    for invalid_content in (path.read_bytes(), content * 2, content + b"1 0:1\n"):
        with pytest.raises(InvalidInputError, match="cannot be concatenated"):
            read_file(write_file(path, invalid_content))


@pytest.mark.parametrize("chunk_byte_count", [7, 10_000])
@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("closing_cell", ['"blue hat', '27"', '"quoted"', '5" disk'])
def test_stray_quotes_do_not_join_rows(path, monkeypatch, closing_cell, line_end, chunk_byte_count):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", chunk_byte_count)
    cells = ["a", '"red shoes', "b", "c", closing_cell, "d"]
    write_file(path, line_end.join(["label,query,site", *(f"1,{cell},x" for cell in cells)]))
    with pytest.raises(InvalidInputError, match="line 3: an unbalanced quote joins 4 lines"):
        read_file(path)
    assert read_file(path, max_invalid_rows=4).row_count == 2


def test_stray_quote_does_not_join_rows_to_the_header(path):
    with pytest.raises(InvalidInputError, match="line 1: an unbalanced quote joins 3 lines"):
        read_file(write_file(path, 'label,"query,site\n1,a,x\n0,"b,y\n1,c,z\n'))


def test_cells_of_several_lines_are_valid(path):
    cells = ["a\n1,b", "a\nb,c\nd,e\nf,g", "\n".join('a "b"' for _ in range(40))]
    with path.open("w", newline="") as stream:
        csv.writer(stream).writerows([("label", "text"), *((1, cell) for cell in cells)])
    assert list_entries(read_file(path)) == [{hash_key(f"text={cell}"): 1} for cell in cells]


@pytest.mark.parametrize("blank_row", ['""\t""', '""', "\N{NO-BREAK SPACE}\t"])
def test_row_after_a_blank_row_is_kept(path, blank_row):
    write_file(path, f'"label"\t"site"\n"1"\t"a"\n{blank_row}\n"0"\t"b"\n')
    assert read_file(path, max_invalid_rows=5).labels.tolist() == [1, 0]


@pytest.mark.parametrize("chunk_byte_count", [2, 10_000])
@pytest.mark.parametrize("other_names", [(), ("label",), ("",)])
def test_row_of_missing_cells_is_scored(path, monkeypatch, other_names, chunk_byte_count):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", chunk_byte_count)
    model = create_file_model(path, "label,site\n1,a\n")
    sites = [None, "a", None, "b\nc", None]
    table = pa.table({name: [None] * 5 for name in other_names} | {"site": sites})
    pq.write_table(table, path)
    expected = predict_content(path, path.read_bytes(), model)
    pyarrow.csv.write_csv(table, path)
    assert predict_content(path, path.read_bytes(), model) == expected


def test_unlabeled_libsvm_row_without_features_is_scored(tmp_path):
    path, model = tmp_path / "a.svm", create_model([1, 2])
    expected = predict_content(path, "1 0:1\n\n0\n1 1:1\n", model)
    assert len(expected) == 3
    assert predict_content(path, "# comment\n0:1\n\n1:1\n", model) == expected


@pytest.mark.parametrize("header", ["label,site", '\ufeff"label","site"', "Site,Label"])
def test_repeated_header_is_not_scored(path, header):
    model = create_file_model(path, "label,site\n1,a\n")
    assert len(predict_content(path, "label,site\n1,site\nsite,site\n", model)) == 2
    with pytest.raises(InvalidInputError, match="line 4: the row repeats the header"):
        predict_content(path, f"label,site\n1,a\n,\n{header}\n0,b\n", model)


@pytest.mark.parametrize("content", ["?,1,2\n", "?,5,6\n", "0,1,2\n1,5,6\n"])
def test_first_row_of_a_headerless_file_is_scored(path, content):
    model = create_file_model(path, "1,5,6\n")
    assert len(predict_content(path, content, model)) == content.count("\n")


@pytest.mark.parametrize(
    "content", ["s0,unknown\ns1,2\ns2,3\n", "7,unknown\n8,2\n", "a,unknown\na,2\na,3\n"]
)
def test_first_row_without_a_label_is_scored(path, content):
    model = create_file_model(path, "1,a,6\n")
    assert len(predict_content(path, content, model, is_label_absent=True)) == content.count("\n")


def test_absent_label_does_not_shift_the_check_of_dates(path):
    model = create_file_model(path, "1,2024-01-02,1/2/2024\n", ignore_columns=("2",))
    options = {"is_label_absent": True, "header": False}
    assert len(predict_content(path, "2024-01-02,1/2/2024\n", model, **options)) == 1
    with pytest.raises(InvalidInputError, match=r"local format.*'1'"):
        predict_content(path, "1/2/2024,x\n", model, **options)


@pytest.mark.parametrize("content", ["1,7,x\n0,8,y\n", "1,1,x\n0,1,y\n"])
def test_headerless_file_without_its_weight_or_a_feature_is_refused(path, content):
    model = create_file_model(path, "1,1,7,x\n0,1,8,y\n", weight_column="1")
    expected = predict_content(path, path.read_text(), model)
    assert predict_content(path, "5,7,x\n5,8,y\n", model, is_label_absent=True) == expected
    with pytest.raises(InvalidInputError, match="keep the weight column") as error:
        predict_content(path, content, model)
    assert "--no-label" not in str(error.value)


@pytest.mark.parametrize(
    ("name", "content", "expected_columns"),
    [
        ("a.csv", "mobile,site,label,,,\n0,a,1,,,\n1,b,0,,,\n", ("mobile", "site")),
        ("a.csv", "Report,,,\nsite,label,,\na,1,,\nb,0,,\n", ("site",)),
        ("a.csv", ",,label,site\n0,0,1,a\n0,1,0,label\n", ("site",)),
        ("a.csv", "2024\nlabel,site\n1,a\n0,b\n", ("site",)),
        ("a.txt", "label,time\n1,2024-01-02 12:30\n0,2024-01-02 12:31\n", ("time",)),
        ("a.csv", '1,"Mozilla (X11; Linux)",a\n0,"Opera (X11; BSD)",b\n', ("1", "2")),
        ("a.csv", f"1,{'x' * 200_000}\n0,b\n", ("1",)),
    ],
    ids=range(7),
)
def test_layout_is_detected(tmp_path, name, content, expected_columns):
    path = write_file(tmp_path / name, content)
    assert read_file(path).labels.tolist() == [1, 0]
    hashing = describe_source(path, ReadOptions()).specification.hashing
    assert hashing.categorical_columns == expected_columns


def test_partial_writes_lose_no_lines():
    class PartialStream(io.BytesIO):
        def write(self, content):
            return super().write(content[:3])

    stream = PartialStream()
    write_lines(stream, np.array([0.25, 0.5]))
    assert stream.getvalue() == b"0.25\n0.5\n"
