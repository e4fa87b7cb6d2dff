"""Raw click logs: a table for each hour and file index, with ids, counters and two labels.

An id is a hash of its rank and generation, and its true weight a hash of the id. No table has the
size of an id space, and any file can be generated alone.
"""

import functools
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import xxhash

from dualgap.runtime.output_files import open_output
from dualgap.runtime.parallel import run_in_order
from dualgap.synthetic import log_kernels as kernels
from dualgap.synthetic import log_schema as schema
from dualgap.synthetic.log_kernels import Floats, Integers
from dualgap.synthetic.random_numbers import calibrate_margins, hash_pair, validate_ranges

LogFormat = Literal["parquet", "tsv"]
ROW_GROUP_ROW_COUNT = 2**17
CONVERSIONS_PER_CLICK = 0.1
CALIBRATION_HOUR_COUNT = 48
CALIBRATION_ROWS_PER_TRAFFIC = 200
# The standard deviations of the true weights, relative to those of a categorical column.
COUNTER_EFFECT, LIST_EFFECT = 0.6, 0.15
_COLUMNS = {column.name: column for item in schema.HIERARCHIES for column in item.columns}
_HIERARCHIES_BY_LEAF = {item.columns[-1].name: item for item in schema.HIERARCHIES}


class LogSettings(msgspec.Struct, frozen=True):
    """row_count is the total over hours 0 to hour_count - 1, and the id spaces grow with it.

    signal is the standard deviation of the true margin, and drift the fraction of each true
    weight's variance that changes with time. positive_rate is the fraction of clicks.
    """

    row_count: int
    hour_count: int = 168
    files_per_hour: int = 8
    seed: int = 0
    positive_rate: float = 0.03
    signal: float = 1.2
    drift: float = 0.3
    has_list_columns: bool = False

    def __post_init__(self) -> None:
        validate_ranges(
            self,
            hour_count=(1, 10**5),
            files_per_hour=(1, 10**4),
            row_count=(10 * self.hour_count * self.files_per_hour, 10**13),
        )


def count_file_rows(settings: LogSettings, hour: int, file_index: int) -> int:
    """The hours from hour_count on continue the daily cycle."""
    file_count = settings.files_per_hour

    def sum_earlier_traffic(hour: int, file_index: int) -> int:
        day, hour_of_day = divmod(hour, 24)
        traffic = day * sum(schema.HOURLY_TRAFFIC) + sum(schema.HOURLY_TRAFFIC[:hour_of_day])
        return traffic * file_count + schema.HOURLY_TRAFFIC[hour_of_day] * file_index

    total = sum_earlier_traffic(settings.hour_count, 0)
    start, stop = (sum_earlier_traffic(hour, index) for index in (file_index, file_index + 1))
    return stop * settings.row_count // total - start * settings.row_count // total


def generate_log_tables(
    settings: LogSettings, hour: int, file_index: int, thread_count: int = 1
) -> Iterator[pa.Table]:
    """Yield the row groups of one file, whose event times ascend through the hour."""
    row_count = count_file_rows(settings, hour, file_index)
    start_time = schema.START_TIME + timedelta(hours=hour)

    def generate_table(start: int) -> pa.Table:
        rows = np.arange(start, min(start + ROW_GROUP_ROW_COUNT, row_count))
        sample = Sample(settings, hour, file_index, rows)
        clicks, conversions = sample.draw_labels()
        times = int(start_time.timestamp()) * 1000 + rows * 3_600_000 // row_count
        columns = {
            "click": clicks,
            "conversion": conversions,
            "event_time": pa.array(times, pa.timestamp("ms", "UTC")),
            "hour_of_day": np.full(len(rows), start_time.hour),
            **{name: _format_column(name, sample.ids[name]) for name in _COLUMNS},
            **sample.counts,
        }
        for column, (offsets, ids) in sample.lists.items():
            elements = _format_column(column.element, ids)
            columns[column.name] = pa.ListArray.from_arrays(offsets.astype(np.int32), elements)
        return pa.table(columns)

    starts = range(0, row_count, ROW_GROUP_ROW_COUNT)
    return run_in_order(
        (functools.partial(generate_table, start) for start in starts), thread_count
    )


def write_log_file(path: Path, tables: Iterator[pa.Table], file_format: LogFormat) -> None:
    """Parquet has the defaults of common writers: dictionary pages and Snappy."""
    first_table = next(tables)
    with open_output(path) as stream:
        if file_format == "parquet":
            writer = pyarrow.parquet.ParquetWriter(stream, first_table.schema)
        else:
            stream.write("\t".join(first_table.column_names).encode() + b"\n")
            options = pyarrow.csv.WriteOptions(
                include_header=False, delimiter="\t", quoting_style="none"
            )
            writer = pyarrow.csv.CSVWriter(stream, first_table.schema, write_options=options)
        with writer:
            writer.write_table(first_table)
            del first_table
            for table in tables:
                writer.write_table(table)


class Sample:
    """The cells of some rows of one file, and their uncalibrated margins."""

    def __init__(self, settings: LogSettings, hour: int, file_index: int, rows: Integers) -> None:
        self._settings, self._hour = settings, hour
        file_state = hash_pair(hash_pair(self._get_salt("rows"), hour), file_index)
        self._states = kernels.hash_pairs(np.full(len(rows), file_state), rows)
        self.ids: dict[str, Integers] = {"hour_of_day": np.full(len(rows), hour % 24)}
        for hierarchy in schema.HIERARCHIES:
            states = self.ids[hierarchy.source] if hierarchy.source else self._states
            self.ids.update(self._draw_ids(hierarchy, states))
        for first, second in schema.CROSSES:
            self.ids[f"{first},{second}"] = kernels.hash_pairs(self.ids[first], self.ids[second])
        self.margins = self.sum_effects("click", slice(None))

        self.counts: dict[str, Integers] = {}
        for name, source, log_mean in schema.COUNTERS:
            activities = self._compute_effects(f"activity {source}", self.ids[source])
            self.counts[name], logarithms = kernels.draw_counts(
                self._states, activities, self._get_salt(name), log_mean
            )
            self.margins += (-COUNTER_EFFECT if "views" in name else COUNTER_EFFECT) * logarithms
        columns = schema.LIST_COLUMNS if settings.has_list_columns else ()
        self.lists = {column: self._draw_lists(column) for column in columns}

    def sum_effects(self, label: str, rows: slice | Integers) -> Floats:
        effects = (
            self._compute_effects(f"{label} {name}", ids[rows]) for name, ids in self.ids.items()
        )
        return functools.reduce(np.add, effects)

    def draw_labels(self) -> tuple[Integers, Integers]:
        """Only a click can convert, by true weights of its own."""
        click_calibration, conversion_calibration = _compute_calibrations(self._settings)
        clicks = self._draw_events("click", self._states, self.margins, *click_calibration)
        rows = np.flatnonzero(clicks)
        margins = self.sum_effects("conversion", rows)
        conversions = np.zeros_like(clicks)
        conversions[rows] = self._draw_events(
            "conversion", self._states[rows], margins, *conversion_calibration
        )
        return clicks, conversions

    def _draw_events(
        self, label: str, states: Integers, margins: Floats, scale: float, shift: float
    ) -> Integers:
        fractions = kernels.draw_uniform_numbers(states, self._get_salt(label))
        return np.array(fractions * (1 + np.exp(-scale * margins - shift)) < 1, np.int64)

    def _draw_ids(self, hierarchy: schema.Hierarchy, states: Integers) -> dict[str, Integers]:
        salt = self._get_salt(f"rank {hierarchy.columns[-1].name}")
        ranks = kernels.draw_ranks(
            kernels.draw_uniform_numbers(states, salt),
            hierarchy.count_ranks(self._settings.row_count),
            float(hierarchy.rank_offset),
        )
        ids, parent_ids = {}, np.zeros_like(ranks)
        for name, rank_shift, lifetime_hours, _ in hierarchy.columns:
            parent_ids = kernels.compute_ids(
                parent_ids, ranks >> rank_shift, self._get_salt(name), self._hour / lifetime_hours
            )
            ids[name] = ranks >> rank_shift if name == "market" else parent_ids
        return ids

    def _draw_lists(self, column: schema.ListColumn) -> tuple[Integers, Integers]:
        """Return the offsets and the elements, and add their effects to the margins."""
        sources = self.ids[column.source]
        fractions = kernels.draw_uniform_numbers(sources, self._get_salt(column.name))
        lengths = kernels.draw_ranks(fractions * fractions, column.max_length + 1, 1.0)
        offsets = np.r_[0, np.cumsum(lengths)]
        rows = np.repeat(np.arange(len(sources)), lengths)
        states = kernels.hash_pairs(sources[rows], np.arange(len(rows)) - offsets[rows])
        ids = self._draw_ids(_HIERARCHIES_BY_LEAF[column.element], states)[column.element]
        effects = self._compute_effects(f"click {column.name}", ids)
        self.margins += LIST_EFFECT * np.bincount(rows, effects, len(sources))
        return offsets, ids

    def _compute_effects(self, name: str, ids: Integers) -> Floats:
        drift = float(self._settings.drift)
        return kernels.compute_effects(ids, self._get_salt(name), self._hour, drift)

    def _get_salt(self, name: str) -> int:
        return xxhash.xxh64_intdigest(name.encode(), self._settings.seed) >> 2


@functools.lru_cache(maxsize=8)
def _compute_calibrations(settings: LogSettings) -> tuple[tuple[float, float], tuple[float, float]]:
    """Return the scale and shift of the margins of clicks and of conversions."""
    click_margins, conversion_margins = [], []
    for index in range(CALIBRATION_HOUR_COUNT):
        hour = index * settings.hour_count // CALIBRATION_HOUR_COUNT
        rows = np.arange(CALIBRATION_ROWS_PER_TRAFFIC * schema.HOURLY_TRAFFIC[hour % 24])
        sample = Sample(settings, hour, index, rows)
        click_margins.append(sample.margins)
        conversion_margins.append(sample.sum_effects("conversion", slice(None)))
    signal = settings.signal
    return (
        calibrate_margins(np.concatenate(click_margins), signal, settings.positive_rate),
        calibrate_margins(np.concatenate(conversion_margins), signal, CONVERSIONS_PER_CLICK),
    )


def _format_column(name: str, ids: Integers) -> pa.Array:
    if name == "market":
        return pa.array(schema.MARKETS).take(ids)
    if (prefix := _COLUMNS[name].prefix) is None:
        return pa.array(ids)
    text = kernels.format_ids(ids, np.frombuffer(prefix.encode(), np.uint8))
    offsets = np.arange(len(ids) + 1, dtype=np.int32) * text.shape[1]
    return pa.StringArray.from_buffers(len(ids), pa.py_buffer(offsets), pa.py_buffer(text))
