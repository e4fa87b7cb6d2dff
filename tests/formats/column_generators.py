"""Random columns of every Arrow type and every pandas dtype, with repeated and missing cells."""

import json
from datetime import date, time, timedelta
from decimal import Decimal
from functools import partial
from uuid import UUID

import numpy as np
import pandas as pd
import pyarrow as pa

VALUE_COUNT = 12
# Release 0.3.0 gave each of these the key of another one, or none.
SIMILAR_TEXTS = (
    *("\ufeffa", "a", " a", "a ", "A", "17.1", "17.10", "17,1", "7", "007", "7.0", "+7", "7e+0"),
    *("true", "True", "nan", "NaN", "NA", "null", "\u00fc", "u\u0308", "a\\b", "a\\\\b", "12:30"),
    *("12:30:00", "2024-01-02", "2024-01-02 00:00:00", "2024-01-02T00:00:00Z"),
)
TEXT_PARTS = "a", "\u6771", "\U0001f600", "\ufeff", "\\", '"', ",", ";", " ", "\n", "\r\n", "x" * 31
UNITS = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
INTEGER_NAMES = [f"{sign}int{bit_count}" for sign in ("", "u") for bit_count in (8, 16, 32, 64)]


def sample_cells(generator, create_value, first_values=()):
    values = [*first_values, *(create_value() for _ in range(VALUE_COUNT))]
    return [*values, None, *generator.choices(values, k=VALUE_COUNT)]


def generate_texts(generator):
    def create_text():
        return "".join(generator.choices(TEXT_PARTS, k=generator.randint(1, 5)))

    return sample_cells(generator, create_text, SIMILAR_TEXTS)


def generate_bytes(generator):
    return [text and text.encode() for text in generate_texts(generator)]


def generate_integers(generator, low=-99, high=99):
    return sample_cells(generator, partial(generator.randint, low, high), (low, high, 0))


def generate_bounded_integers(name, generator):
    return generate_integers(generator, int(np.iinfo(name).min), int(np.iinfo(name).max))


def generate_floats(generator):
    def create_float():
        return generator.uniform(-1, 1) * 10 ** generator.randint(-4, 4)

    return sample_cells(generator, create_float, (0.1, 7.0, -0.0, 0.0))


def generate_booleans(generator):
    return sample_cells(generator, lambda: generator.random() < 0.5, (True, False))


def generate_decimals(scale, generator):
    integers = generate_integers(generator, -(10**8), 10**8)
    return [None if value is None else Decimal(value).scaleb(-scale) for value in integers]


def generate_dates(generator):
    return sample_cells(generator, lambda: date(1950, 1, 1) + timedelta(generator.randrange(50000)))


def generate_times(generator):
    return sample_cells(generator, lambda: time(*map(generator.randrange, (24, 60, 60))), [time()])


def generate_instants(unit, generator):
    return generate_integers(generator, -(10**9) * UNITS[unit], 4 * 10**9 * UNITS[unit])


def generate_uuids(generator):
    return sample_cells(generator, lambda: UUID(bytes=generator.randbytes(16)))


def generate_lists(generate_elements, generator, length=None):
    elements = generate_elements(generator)
    return sample_cells(
        generator, lambda: generator.choices(elements, k=length or generator.randrange(4))
    )


def generate_maps(keys, generate_values, generator):
    values = generate_values(generator)

    def create_map():
        selected_keys = generator.sample(keys, generator.randrange(len(keys) + 1))
        return [(key, generator.choice(values)) for key in selected_keys]

    return sample_cells(generator, create_map)


def generate_structs(generator):
    texts, integers = generate_texts(generator), generate_integers(generator)
    return sample_cells(
        generator, lambda: {"Site": generator.choice(texts), "slot": generator.choice(integers)}
    )


def define_array(column_type, generate_cells):
    return lambda generator: pa.array(generate_cells(generator), column_type)


def define_extension(column_type, generate_cells):
    generate_storage = define_array(column_type.storage_type, generate_cells)
    return lambda generator: column_type.wrap_array(generate_storage(generator))


def define_series(dtype, generate_cells):
    return lambda generator: pd.Series(generate_cells(generator), dtype=dtype)


def define_dense_series(dtype, generate_cells):
    return lambda generator: define_series(object, generate_cells)(generator).dropna().astype(dtype)


def generate_runs(generator):
    texts = generate_texts(generator)
    return pa.RunEndEncodedArray.from_arrays(range(2, 2 * len(texts) + 1, 2), texts)


def generate_unions(is_dense, generator):
    type_ids, children = pa.array([0, 1], pa.int8()), [pa.array([7, 8]), pa.array([0.5, 1.5])]
    if is_dense:
        return pa.UnionArray.from_dense(type_ids, pa.array([0, 0], pa.int32()), children)
    return pa.UnionArray.from_sparse(type_ids, children)


STRUCT_TYPE = pa.struct({"Site": pa.string(), "slot": pa.int64()})
generate_text_lists = partial(generate_lists, generate_texts)
generate_float_lists = partial(generate_lists, generate_floats)
ARROW_CELLS = {
    pa.null(): lambda _: [None] * 3,
    pa.bool_(): generate_booleans,
    **{pa.type_for_alias(name): partial(generate_bounded_integers, name) for name in INTEGER_NAMES},
    **dict.fromkeys([pa.float16(), pa.float32(), pa.float64()], generate_floats),
    **{
        create_type(precision, scale): partial(generate_decimals, scale)
        for create_type, precision in [
            (pa.decimal32, 9),
            (pa.decimal64, 18),
            (pa.decimal128, 38),
            (pa.decimal256, 76),
        ]
        for scale in (0, 8)
    },
    **dict.fromkeys([pa.string(), pa.large_string(), pa.string_view()], generate_texts),
    **dict.fromkeys([pa.binary(), pa.large_binary(), pa.binary_view()], generate_bytes),
    pa.binary(16): lambda generator: [uuid and uuid.hex[:16] for uuid in generate_uuids(generator)],
    **dict.fromkeys([pa.date32(), pa.date64()], generate_dates),
    **dict.fromkeys([*map(pa.time32, ["s", "ms"]), *map(pa.time64, ["us", "ns"])], generate_times),
    **{
        pa.timestamp(unit, zone): partial(generate_instants, unit)
        for unit in UNITS
        for zone in (None, "UTC", "America/New_York", "+05:30")
    },
    pa.dictionary(pa.int8(), pa.string()): generate_texts,
    pa.dictionary(pa.int32(), pa.int64()): generate_integers,
    **{
        create_type(pa.string()): generate_text_lists
        for create_type in (pa.list_, pa.large_list, pa.list_view, pa.large_list_view)
    },
    pa.list_(pa.int64()): partial(generate_lists, generate_integers),
    pa.list_(pa.bool_()): partial(generate_lists, generate_booleans),
    pa.list_(pa.binary()): partial(generate_lists, generate_bytes),
    pa.list_(pa.timestamp("ns")): partial(generate_lists, partial(generate_instants, "ns")),
    pa.list_(pa.dictionary(pa.int32(), pa.string())): generate_text_lists,
    pa.list_(pa.float32()): generate_float_lists,
    pa.list_(pa.float64(), 3): partial(generate_float_lists, length=3),
    pa.list_(pa.list_(pa.string())): partial(generate_lists, generate_text_lists),
    pa.list_(pa.list_(pa.float64())): partial(generate_lists, generate_float_lists),
    STRUCT_TYPE: generate_structs,
    pa.list_(STRUCT_TYPE): partial(generate_lists, generate_structs),
    pa.map_(pa.string(), pa.string()): partial(generate_maps, ["a", "A", ""], generate_texts),
    pa.map_(pa.int32(), pa.float64()): partial(generate_maps, [-1, 0, 7], generate_floats),
    pa.map_(pa.string(), pa.list_(pa.string())): partial(generate_maps, "ab", generate_text_lists),
    pa.map_(pa.string(), STRUCT_TYPE): partial(generate_maps, "ab", generate_structs),
}
EXTENSION_CELLS = {
    pa.uuid(): lambda generator: [uuid and uuid.bytes for uuid in generate_uuids(generator)],
    pa.json_(): lambda generator: list(map(json.dumps, generate_text_lists(generator))),
    pa.bool8(): partial(generate_integers, low=0, high=1),
    pa.opaque(pa.binary(), "geometry", "postgis"): generate_bytes,
    pa.fixed_shape_tensor(pa.float32(), [3], permutation=[0]): partial(
        generate_float_lists, length=3
    ),
}
generate_nanoseconds = partial(generate_instants, "ns")
ACCEPTED_COLUMNS = {
    **{str(item): define_array(item, cells) for item, cells in ARROW_CELLS.items()},
    **{
        item.extension_name: define_extension(item, cells)
        for item, cells in EXTENSION_CELLS.items()
    },
    "run_end_encoded": generate_runs,
    "infinite double": define_array(pa.float64(), lambda _: [0.5, np.inf, -np.inf, np.inf]),
    "pandas integers with a null": define_series("float64", generate_integers),
    "pandas boolean": define_series("boolean", generate_booleans),
    "pandas bool": define_dense_series("bool", generate_booleans),
    **{
        f"pandas {dtype}": define(dtype, partial(generate_bounded_integers, name))
        for name in INTEGER_NAMES
        for define, dtype in [
            (define_dense_series, name),
            (define_series, name.replace("u", "U").replace("i", "I")),
        ]
    },
    **{
        f"pandas {dtype}": define_series(dtype, generate_floats)
        for dtype in ("float16", "float32", "float64", "Float32", "Float64", "Sparse[float64]")
    },
    **{
        f"pandas {dtype}": define_series(dtype, generate_texts)
        for dtype in ("object", "str", "string[python]", "string[pyarrow]", "category")
    },
    **{
        f"pandas {dtype}": define_series(dtype, generate_nanoseconds)
        for dtype in ("datetime64[ns]", "datetime64[ns, Asia/Tokyo]", "timestamp[ns][pyarrow]")
    },
    "pandas int64[pyarrow]": define_series("int64[pyarrow]", generate_integers),
    "pandas category of integers": define_series("category", generate_integers),
    **{
        f"pandas object of {name}": define_series(object, generate_cells)
        for name, generate_cells in {
            "booleans": generate_booleans,
            "integers": generate_integers,
            "decimals": partial(generate_decimals, 2),
            "dates": generate_dates,
            "times": generate_times,
            "UUIDs": generate_uuids,
        }.items()
    },
}
REFUSED_COLUMNS = {
    **{f"duration[{unit}]": define_array(pa.duration(unit), generate_integers) for unit in UNITS},
    "interval": define_array(pa.month_day_nano_interval(), lambda _: [(1, 2, 3)]),
    "dense_union": partial(generate_unions, True),
    "sparse_union": partial(generate_unions, False),
    "list<duration>": define_array(pa.list_(pa.duration("s")), lambda _: [[1, 2]]),
    "pandas timedelta64": define_series("timedelta64[ns]", generate_integers),
    "pandas complex128": define_dense_series("complex128", lambda _: [1j, 2j]),
    "pandas period": define_series("period[D]", generate_dates),
    "pandas category of periods": lambda _: pd.Series([pd.Period("2024-01")], dtype="category"),
    "pandas interval": lambda _: pd.Series(pd.interval_range(0, 3)),
    "pandas category of intervals": lambda _: pd.cut(pd.Series([1, 5, 9]), [0, 4, 10]),
}
