import bz2
import gzip
import lzma
import random
import re
from pathlib import Path

import pyarrow as pa
import pytest
import zstandard
from sklearn.datasets import load_svmlight_file

from dualgap.errors import InvalidInputError
from dualgap.formats import libsvm, text
from dualgap.rows import normalization
from dualgap.rows.matrices import create_rows
from dualgap.schema.limits import MAX_FEATURE_COUNT, MAX_MAGNITUDE
from tests.formats.comparison import assert_rows_equal, list_entries, read_file, write_file

SHARED_DATA = Path(__file__).parents[3] / "shared" / "data"
CLEAN = "1 1:0.5 3:1\n-1 2:-2\n"
COMPRESSORS = {
    "gzip": gzip.compress,
    "bz2": bz2.compress,
    "xz": lzma.compress,
    "zstd": zstandard.compress,
    "lz4": lambda content: pa.compress(content, "lz4", asbytes=True),
}
VARIANTS = {
    "crlf": CLEAN.replace("\n", "\r\n"),
    "cr": CLEAN.replace("\n", "\r"),
    "no_final_newline": CLEAN.rstrip(),
    "tabs": CLEAN.replace(" ", "\t"),
    "blank_lines": "\n  " + CLEAN.replace("\n", " \n \n"),
    "utf8_bom": CLEAN.encode("utf-8-sig"),
    "utf16": CLEAN.encode("utf-16"),
    "qid": "1 qid:7 1:0.5 3:1\n-1 QID:8 2:-2\n",
    "comments": "# a, b\n1 1:0.5 3:1 # 4:1 é\n-1 2:-2#x",
    "unsorted": "1 3:1 1:0.5\n-1 2:-2\n",
    "explicit_zeros": "1 1:0.5 2:0 3:1\n-1 2:-2 9:-0.0\n",
    "number_syntax": "+1.0 01:.5 3:1.\n-1e0 2:-20E-1\n",
}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "train"


@pytest.mark.parametrize("variant", VARIANTS)
def test_variants_give_the_same_rows(path, variant):
    rows = read_file(write_file(path, VARIANTS[variant]))
    assert list_entries(rows) == [{1: 0.5, 3: 1}, {2: -2}]
    assert rows.labels.tolist() == [1, -1]


@pytest.mark.parametrize("codec", COMPRESSORS)
def test_concatenated_streams_are_read_and_truncated_ones_refused(path, codec):
    content = COMPRESSORS[codec](CLEAN.encode() * 100) * 2
    assert read_file(write_file(path, content)).row_count == 400
    with pytest.raises(InvalidInputError, match="train: cannot"):
        read_file(write_file(path, content[:-5]))


def test_duplicates_are_summed_and_counted(path, caplog):
    rows = read_file(write_file(path, "1 3:1 1:2 3:1 3:0.5\n0 2:1 2:-1\n"))
    assert list_entries(rows) == [{1: 2, 3: 2.5}, {}]
    assert "count=3" in caplog.text


def test_row_without_features_is_a_zero_vector(path):
    assert list_entries(read_file(write_file(path, "1\n0 1:1\n0"))) == [{}, {1: 1}, {}]


def test_index_base_is_never_inferred(path):
    write_file(path, "1 1:1 2:1\n")
    assert list_entries(read_file(path)) == [{1: 1, 2: 1}]
    assert list_entries(read_file(path, index_base=1, feature_count=2)) == [{0: 1, 1: 1}]


@pytest.mark.parametrize(
    ("line", "options", "message"),
    [
        ("1 2:abc", {}, "'2:abc': the value"),
        ("1 2:nan", {}, "'2:nan': the value"),
        ("1 2:0,5", {}, "'2:0,5': the value"),
        ("1 2:", {}, "'2:': the value"),
        ("1 2:1e999", {}, "feature value inf"),
        ("1 -2:1", {}, "'-2:1': the feature index"),
        ("1 2:1 5", {}, "'5': expected index:value"),
        ("yes 2:1", {}, "'yes': the label"),
        ("1,2 2:1", {}, "'1,2': the label"),
        ("2:1 3:1", {}, "no label"),
        ("1 |f 2:1", {}, "Vowpal Wabbit"),
        (f"1 {2**64 + 1}:1", {}, "exceeds the limit"),
        (f"1 {MAX_FEATURE_COUNT}:1", {}, "feature count limit"),
        ("1 0:1", {"index_base": 1}, "index 0 is outside .* --index-base 1"),
        ("1 4:1", {"feature_count": 4}, "index 4 is outside .* --features 4"),
    ],
)
def test_errors_name_file_line_and_cause(path, monkeypatch, line, options, message):
    monkeypatch.setattr(libsvm, "CHUNK_BYTE_COUNT", 50)
    write_file(
        path, f"# title\n\n{CLEAN * 20}{line}\n{CLEAN * 5}other error\n".replace("\n", "\r\n")
    )
    with pytest.raises(InvalidInputError, match=f"train, line 43: .*{message}"):
        read_file(path, thread_count=3, **options)


def test_row_limits_are_enforced(path, monkeypatch):
    write_file(path, CLEAN + "1" + " 1:1" * 100)
    monkeypatch.setattr(normalization, "MAX_ROW_NONZERO_COUNT", 99)
    with pytest.raises(InvalidInputError, match="line 3: entry count 100"):
        read_file(path)
    monkeypatch.setattr(text, "MAX_LINE_BYTE_COUNT", 64)
    with pytest.raises(InvalidInputError, match="line 3: the row exceeds the limit of 64 bytes"):
        read_file(path, thread_count=2)


def test_inapplicable_option_is_refused(path):
    with pytest.raises(InvalidInputError, match="--weight-column does not apply to LIBSVM"):
        read_file(write_file(path, CLEAN), weight_column="1")


def test_numbers_are_correctly_rounded(path):
    generator = random.Random(0)
    tokens = ["9007199254740993", "+1e23", "4.9e-324", "0." + "0" * 400 + "1e400", "1" * 29]
    for _ in range(20_000):
        number = generator.uniform(1, 10) * 10.0 ** generator.randint(-28, 28)
        tokens.append(f"{generator.choice('+-')}{number:.{generator.randint(1, 20)}g}")
    rows = read_file(write_file(path, "".join(f"{token} 0:{token}\n" for token in tokens)))
    assert rows.labels.tolist() == [float(token) for token in tokens]
    assert list_entries(rows) == [{0: float(token)} for token in tokens]


def parse_reference(content):
    """Return the labels, the entries and the numbers of the invalid lines."""
    number = rb"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?"
    labels, entries, invalid_lines = [], [], []
    for line_number, line in enumerate(content.splitlines(), 1):
        tokens = re.findall(rb"[^ \t]+", line.partition(b"#")[0])
        if not tokens:
            continue
        features = [token for token in tokens[1:] if not token.lower().startswith(b"qid:")]
        pairs = [re.fullmatch(rb"(\d+):(%b)" % number, token) for token in features]
        if not (
            re.fullmatch(number, tokens[0])
            and abs(float(tokens[0])) <= MAX_MAGNITUDE
            and all(pair and int(pair[1]) < MAX_FEATURE_COUNT for pair in pairs)
            and all(abs(float(pair[2])) <= MAX_MAGNITUDE for pair in pairs)
        ):
            invalid_lines.append(line_number)
            continue
        row = {}
        for pair in pairs:
            row[int(pair[1])] = row.get(int(pair[1]), 0) + float(pair[2])
        labels.append(float(tokens[0]))
        entries.append({index: value for index, value in row.items() if value})
    return labels, entries, invalid_lines


@pytest.mark.parametrize("is_compiled", [True, False])
def test_fuzzed_input_matches_a_reference_parser(path, monkeypatch, is_compiled):
    if not is_compiled:  # The interpreter checks the array bounds that the kernels do not.
        for name in (
            "_parse_lines",
            "_parse_number",
            "_parse_digits",
            "_parse_sign",
            "_gather_tokens",
        ):
            monkeypatch.setattr(libsvm, name, getattr(libsvm, name).py_func)
        monkeypatch.setattr(libsvm, "_get_byte", lambda array, position: int(array[position]))
    generator = random.Random(is_compiled)
    seeds = [CLEAN, VARIANTS["qid"], "0\n" * 5, "1e23\n" * 5, "0" + " 0:1" * 9, ""]
    fragments = [bytes([byte]) for byte in b"0159.:eE+-# \t\r\nq\0\xff"]
    fragments += [b"", b"qid:", b"\r\n", b" 7:1", b"1234567890123", b"e-30"]
    accepted_count = 0
    for _ in range(3000):
        content = bytearray(generator.choice(seeds).encode())
        for _ in range(generator.randint(0, 4)):
            start = generator.randint(0, len(content))
            content[start : start + generator.randint(0, 2)] = generator.choice(fragments)
        monkeypatch.setattr(libsvm, "CHUNK_BYTE_COUNT", generator.choice([1, 7, 1000]))
        labels, entries, invalid_lines = parse_reference(bytes(content))
        path.unlink(missing_ok=True)
        try:
            rows = read_file(write_file(path, content), file_format="libsvm")
        except InvalidInputError as error:
            assert int(re.search(r", line (\d+): ", str(error))[1]) in invalid_lines, content
        else:
            assert (rows.labels.tolist(), list_entries(rows), []) == (
                labels,
                entries,
                invalid_lines,
            )
            accepted_count += 1
    assert 500 < accepted_count < 2500


@pytest.mark.skipif(not SHARED_DATA.is_dir(), reason="the third-party data files are absent")
@pytest.mark.parametrize(
    "name", ["a9a", "abalone", "agaricus.txt.train", "cocoa_small_train.dat", "heart_scale"]
)
def test_real_files_match_scikit_learn(name):
    expected = create_rows(*load_svmlight_file(SHARED_DATA / name, zero_based=False))
    assert_rows_equal(read_file(SHARED_DATA / name, index_base=1), expected)


@pytest.mark.parametrize("ending", ["", " ", " \n", "\r\n", "#:1 \n"])
def test_binary_entries_of_every_index_length(path, ending):
    indices = [
        int(digits[:length]) for length in range(1, 10) for digits in ("102030405", "987654329")
    ]
    lines = [f"1 {index}:1 0{index + 1}:1 {index + 2}:10 {index + 3}:1" for index in indices]
    rows = read_file(write_file(path, "\n".join(lines) + ending))
    assert list_entries(rows) == [
        {index: 1, index + 1: 1, index + 2: 10, index + 3: 1} for index in indices
    ]


def test_binary_entry_with_any_other_byte_in_its_index_is_refused(path):
    for byte in set(range(256)).difference(b"0123456789 \t\r\n#"):
        write_file(path, b"1 1:1 12%c4:1 99999:1 999999:1\n" % byte)
        with pytest.raises(InvalidInputError, match="line 1: invalid LIBSVM token"):
            read_file(path, file_format="libsvm")
