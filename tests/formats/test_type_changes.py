"""A column's type comes from its values, and a change that would break serving is refused."""

import itertools
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import csv

from dualgap import predict_row, predict_table
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.formats import parquet
from dualgap.formats.readers import describe_source, read_rows
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.ingest.source_files import describe_file
from dualgap.schema.specification import ReadOptions, merge_specifications
from tests.formats.comparison import MODULUS, create_model, predict_file, read_file, write_file

STRUCTS = pa.array([{"os": "ios"}])
MAPS = pa.array([{"os": "ios"}], pa.map_(pa.string(), pa.string()))
PLACEHOLDERS = [
    *(pa.nulls(1, item) for item in (pa.int32(), pa.string(), pa.bool_(), pa.timestamp("s"))),
    pa.nulls(1, pa.list_(pa.float64())),
    pa.nulls(1, MAPS.type),
    pa.array([""]),
    pa.array([[]], pa.list_(pa.string())),
    pa.array([[None]], pa.list_(pa.list_(pa.int64()))),
    pa.array([{}], MAPS.type),
]
NESTED_PLACEHOLDERS = [
    pa.nulls(1, STRUCTS.type),
    pa.array([{"os": None, "version": None}], pa.struct({"os": "string", "version": "int64"})),
    pa.array([[]], pa.list_(STRUCTS.type)),
    pa.array([{"k": None}], pa.map_(pa.string(), STRUCTS.type)),
    pa.array([{"os": {}}], pa.struct({"os": MAPS.type})),
]
MAP_OF_STRUCTS = pa.array([{"k": {"os": "ios"}}], pa.map_(pa.string(), STRUCTS.type))
STRUCT_OF_MAPS = pa.StructArray.from_arrays([MAPS], ["os"])


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_column(cells, name="rows.parquet"):
    pq.write_table(pa.table({"label": [1] * len(cells), "a": cells, "b": ["x"] * len(cells)}), name)
    return Path(name)


def import_columns(*columns, stored=None, **options):
    """Return the specification of a dataset after one import, with one file for each column."""
    paths = [write_column(cells, f"{index}.parquet") for index, cells in enumerate(columns)]
    options = ReadOptions(feature_count=MODULUS, dataset_specification=stored, **options)
    files, options = unify_descriptions([describe_file(p, str(p), options) for p in paths], options)
    sources = [("the dataset", stored)] if stored else []
    merged = merge_specifications(sources + [(file.name, file.specification) for file in files])
    for path in paths:
        assert list(read_rows(path, options))
    return merged


def create_index_model(specification):
    return create_model(np.arange(MODULUS), "squared", specification)


@pytest.mark.parametrize("feature_columns", [(), ("a", "b")])
@pytest.mark.parametrize("cells", [["x"], [7], [0.5], [[7]], STRUCTS, MAPS])
def test_column_without_values_decides_nothing(cells, feature_columns):
    options = {"feature_columns": feature_columns}
    expected = import_columns(cells, **options)
    model = create_index_model(expected)
    missing = predict_row({"a": None, "b": "x"}, model)
    for empty in PLACEHOLDERS:
        first = import_columns(empty, **options)
        assert import_columns(cells, stored=first, **options) == expected, empty.type
        assert import_columns(empty, stored=expected, **options) == expected, empty.type
        assert import_columns(empty, cells, empty, **options) == expected, empty.type
        assert predict_file(write_column(empty), model) == [missing], empty.type
        assert predict_table({"a": empty, "b": ["x"]}, model).tolist() == [missing], empty.type


@pytest.mark.parametrize("feature_columns", [(), ("a", "b")])
@pytest.mark.parametrize("cells", [["x"], [0.5], [[7]], MAPS, MAP_OF_STRUCTS, STRUCT_OF_MAPS])
def test_later_struct_without_values_decides_nothing(cells, feature_columns):
    stored = import_columns(cells, feature_columns=feature_columns)
    model = create_index_model(stored)
    missing = predict_row({"a": None, "b": "x"}, model)
    for empty in NESTED_PLACEHOLDERS:
        if "a" in stored.get_column_types() or "version" not in str(empty.type):
            later = import_columns(empty, stored=stored, feature_columns=feature_columns)
            assert later == stored, empty.type
            assert predict_file(write_column(empty), model) == [missing], empty.type
            assert predict_table({"a": empty, "b": ["x"]}, model).tolist() == [missing], empty.type


def test_values_of_struct_fields_are_found_in_one_scan(monkeypatch):
    fields = {f"text{index}": pa.nulls(2, pa.string()) for index in range(5)}
    fields |= {f"float{index}": pa.nulls(2, pa.float64()) for index in range(5)}
    fields["late"] = pa.array([None, 7])
    cells = pa.StructArray.from_arrays(list(fields.values()), list(fields))
    path = write_column(cells.take([0] * 2**16 + [1]))
    scan_column, names = parquet.ParquetSource._scan_column, []

    def record_scan(source, name, *arguments):
        names.append(name)
        return scan_column(source, name, *arguments)

    monkeypatch.setattr(parquet.ParquetSource, "_scan_column", record_scan)
    specification = describe_source(path, ReadOptions()).specification
    assert specification.get_column_types() == {"a.late": "integer", "b": "string"}
    assert names == ["a"]


def test_value_after_the_first_rows_decides_the_type():
    specification = import_columns([None] * parquet.SAMPLE_ROW_COUNT + [7])
    assert specification.get_column_types()["a"] == "integer"


@pytest.mark.parametrize("other", [MAPS, pa.array(['{"os": "ios"}']), pa.array([[7]])])
def test_change_between_a_struct_and_another_type_is_refused(other):
    options, message = {"feature_columns": ("a", "b")}, "column 'a' is a struct with the field"
    for first, second in itertools.permutations([STRUCTS, other]):
        stored = import_columns(first, **options)
        if not pa.types.is_string(first.type):
            with pytest.raises(InvalidInputError, match=message):
                import_columns(second, stored=stored, **options)
        with pytest.raises(InvalidInputError, match=message):
            import_columns(first, second, **options)
        with pytest.raises(InvalidInputError, match=message):
            predict_file(write_column(second), create_index_model(stored))
        with pytest.raises(InvalidInputError, match="column 'a'"):
            predict_table({"a": second, "b": ["x"]}, create_index_model(stored))


def test_stored_scalar_type_accepts_a_later_struct():
    """Release 0.4.0 stored the type of a column without values."""
    stored = import_columns(pa.nulls(1, pa.string()), feature_columns=("a", "b"))
    stored = msgspec.structs.replace(stored, column_types=(("a", "string"), ("b", "string")))
    for options in {}, {"feature_columns": ("a", "b")}:
        model = create_index_model(import_columns(STRUCTS, stored=stored, **options))
        expected = predict_file(write_column(STRUCTS), model)
        assert [predict_row({"a": {"os": "ios"}, "b": "x"}, model)] == expected
        assert [predict_row({"b": "x"}, model)] != expected


@pytest.mark.parametrize("other", [MAPS, pa.array(['{"os": "ios"}']), pa.array([[7]])])
def test_unlisted_nested_column_cannot_replace_a_struct(other):
    stored = import_columns(STRUCTS, feature_columns=("a.os", "b"))
    with pytest.raises(InvalidInputError, match="column 'a' is a struct with the field"):
        import_columns(other, stored=stored)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(("feature", "other"), list(itertools.permutations(["a", "a.os"])))
def test_dot_in_a_name_shows_no_struct(feature, other, suffix):
    def write_row(row):
        write_table = pq.write_table if suffix == "parquet" else csv.write_csv
        write_table(pa.Table.from_pylist([row]), path := Path(f"rows.{suffix}"))
        return path

    row, options = {"label": 1, "b": "x", other: "y"}, ReadOptions(feature_count=MODULUS)
    first_options = msgspec.structs.replace(options, feature_columns=("b", feature))
    stored = describe_source(write_row(row | {feature: "z"}), first_options).specification
    model = create_index_model(stored)
    expected = predict_row({"b": "x"}, model)
    assert predict_file(write_row(row), model) == [expected] == [predict_row(row, model)]
    assert predict_table(pa.Table.from_pylist([row]), model).tolist() == [expected]
    assert read_file(write_row(row), dataset_specification=stored).row_count == 1


@pytest.mark.parametrize("cells", [["x"], [0.5], [[7]], MAPS])
def test_first_struct_without_values_decides_nothing(cells):
    expected = import_columns(cells)
    for empty in NESTED_PLACEHOLDERS:
        assert import_columns(cells, stored=import_columns(empty)) == expected, empty.type
        assert import_columns(empty, cells, empty) == expected, empty.type


def test_map_of_structs_cannot_become_a_struct_of_maps():
    stored = import_columns(MAP_OF_STRUCTS)
    with pytest.raises(ConflictError, match=r"'a\.os' has maps at \['a\.os'\]"):
        import_columns(STRUCT_OF_MAPS, stored=stored)


@pytest.mark.parametrize("other", [MAPS, pa.array(["x"]), pa.array([["x"]])])
def test_dataset_that_stored_both_types_is_served_like_its_files(other):
    """Release 0.4.0 accepted the change."""
    stored = import_columns(STRUCTS, feature_columns=("a", "b"))
    types = stored.get_column_types() | import_columns(other).get_column_types()
    hashing = msgspec.structs.replace(stored.hashing, categorical_columns=("a", "a.os", "b"))
    types = tuple(sorted(types.items()))
    stored = msgspec.structs.replace(stored, hashing=hashing, column_types=types)
    model = create_index_model(stored)
    for cells in STRUCTS, other:
        assert import_columns(cells, stored=stored) == stored
        expected, row = predict_file(write_column(cells), model), {"a": cells[0], "b": "x"}
        assert predict_table({"a": cells, "b": ["x"]}, model).tolist() == expected
        if other is MAPS and cells is STRUCTS:
            with pytest.raises(InvalidInputError, match="both as a map and as a struct"):
                predict_row(row, model)
        else:
            assert [predict_row(row, model)] == expected


@pytest.mark.parametrize("floats", [[[7.0, None]], [[0.0, 1.0]], [{"b": [7.0]}]])
def test_list_of_whole_floats_needs_a_role(floats):
    with pytest.raises(InvalidInputError, match="floating-point type but only whole numbers"):
        import_columns(floats)
    for role, column_type in ("numeric", "list<number>"), ("categorical", "list<integer>"):
        stored = import_columns(floats, **{f"{role}_columns": "a"})
        assert column_type in stored.get_column_types().values()
        assert import_columns(floats, stored=stored) == stored


@pytest.mark.parametrize("floats", [[10.0], [[10.0]]])
def test_whole_floats_need_a_role_after_a_file_without_values(floats):
    stored = import_columns(pa.nulls(1, pa.float64()))
    with pytest.raises(InvalidInputError, match="floating-point type but only whole numbers"):
        import_columns(floats, stored=stored)
    assert import_columns(floats, stored=stored, numeric_columns="a").hashing.numeric_columns


def test_empty_text_column_does_not_make_a_struct_accept_text():
    stored = import_columns(STRUCTS, feature_columns=("a", "b"))
    path = write_file(Path("rows.csv"), "label,a,b\n1,,x\n")
    options = ReadOptions(feature_columns=("a", "b"), dataset_specification=stored)
    later = describe_file(path, str(path), options).specification
    model = create_index_model(merge_specifications([("first", stored), ("later", later)]))
    assert predict_row({"a": {"os": "ios"}}, model) != model.intercept
    with pytest.raises(InvalidInputError, match="its type is struct"):
        predict_row({"a": "ios"}, model)


@pytest.mark.parametrize("create_type", [pa.list_, lambda item: pa.map_(pa.string(), item)])
def test_stored_integers_accept_whole_floats(create_type):
    cells = [[7]] if create_type is pa.list_ else [{"k": 7}]
    stored = import_columns(pa.array(cells, create_type(pa.int64())))
    assert import_columns(pa.array(cells, create_type(pa.float64())), stored=stored) == stored


@pytest.mark.parametrize("form", ["{}-", "{}+", "{} CR", "\u2013{}", "\u00a5{}", "{} \u20bd"])
def test_numbers_with_a_trailing_sign_or_a_currency_are_no_categories(form):
    lines = [f"1,{form.format(index + 0.5)}\n" for index in range(3)]
    path = write_file(Path("rows.csv"), "label,a\n0,0.25\n" + "".join(lines))
    with pytest.raises(InvalidInputError, match=r"line 3: column 'a' has .* expected a number"):
        read_file(path)
