"""Decides the role of each column of a table from the options, the model and the defaults."""

import dataclasses
import re
from collections import Counter
from collections.abc import Sequence
from itertools import chain

import msgspec

from dualgap.errors import InvalidInputError
from dualgap.formats.source import ReadRequest
from dualgap.formats.tables.extra_columns import resolve_extra_columns
from dualgap.formats.tables.table_schema import TableSchema, format_names
from dualgap.formats.tables.time_columns import resolve_event_time
from dualgap.formats.text import quote_text
from dualgap.schema.limits import MAX_COLUMN_COUNT
from dualgap.schema.specification import (
    DEFAULT_HASH_MODULUS,
    DEFAULT_LABEL_COLUMN,
    FIRST_TYPED_VERSION,
    UNTYPED_HASH_MODULUS,
    ColumnHashing,
    FeatureSpecification,
    ReadOptions,
    StatedRoles,
    merge_roles,
    require_separate_labels,
)

# pandas and Dask write a row index under these names. Spreadsheets add unnamed empty columns.
UNNAMED_COLUMN = re.compile(r"|unnamed: \d+|__index_level_\d+__|__null_dask_index__")
ROLE_ADVICE = "list all quantities in --numeric-columns, or identifiers in --categorical-columns"


def get_hashing(specification: FeatureSpecification) -> ColumnHashing:
    if specification.hashing is None:
        raise InvalidInputError("the model was trained on feature indices, not on a table")
    return specification.hashing


def validate_column_count(column_count: int) -> None:
    if column_count > MAX_COLUMN_COUNT:
        raise InvalidInputError(f"{column_count} columns exceed the limit of {MAX_COLUMN_COUNT}")


def resolve_offset_column(schema: TableSchema, request: ReadRequest) -> str | msgspec.UnsetType:
    reference = request.options.offset_column or request.known_specification.offset_column
    return schema.find_column(reference, "--offset-column") if reference else msgspec.UNSET


def resolve_specification(schema: TableSchema, request: ReadRequest) -> FeatureSpecification:
    request.refuse_options(("index_base",), "tables, whose columns are hashed")
    model_hashing = request.model_hashing
    if request.model_specification and not model_hashing:
        raise InvalidInputError(
            "the feature specification differs from that of the model: found a table of columns, "
            "expected feature indices"
        )
    if request.has_optional_columns and request.hashing_version < FIRST_TYPED_VERSION:
        raise InvalidInputError(
            f"--feature-columns does not apply to hashing version {request.hashing_version}; "
            "import into a new dataset"
        )
    if extra_columns := resolve_extra_columns(schema, request):
        known = request.known_specification
        require_separate_labels(msgspec.structs.replace(known, extra_columns=extra_columns))
        request = _ignore_extra_labels(schema, request, extra_columns.labels)
    if model_hashing:
        _require_same_layout(schema, model_hashing, request.options)
        if model_hashing.weight_column not in schema.names:
            model_hashing = msgspec.structs.replace(model_hashing, weight_column=None)
    defaults = model_hashing or _infer_hashing(schema, request)
    offset_column = resolve_offset_column(schema, request)
    hashing = _apply_options(schema, request.options, defaults, offset_column or None)
    if model_hashing and (untrained := request.known_specification.untrained_features):
        crosses = tuple(cross for cross in hashing.crosses if cross not in untrained.crosses)
        hashing = msgspec.structs.replace(hashing, crosses=crosses or model_hashing.crosses)
    if event_time := resolve_event_time(schema, request):
        hashing = _remove_time_columns(schema, request, hashing, event_time.columns)
    if request.has_optional_columns:
        hashing = _select_features(schema, request, hashing)
    if request.options.dataset_specification and hashing.weight_column != defaults.weight_column:
        raise InvalidInputError(
            f"--weight-column is {hashing.weight_column!r}, but the dataset's feature "
            f"specification has {defaults.weight_column!r}"
        )

    counts = Counter(schema.names)
    roles = merge_roles(request.stored_roles, _find_stated_roles(schema, request.options, hashing))
    specification = FeatureSpecification(
        0,
        hashing,
        offset_column,
        stated_roles=roles,
        has_optional_columns=request.has_optional_columns or msgspec.UNSET,
        event_time=event_time,
        extra_columns=extra_columns,
    )
    require_separate_labels(specification)
    used_columns = list_used_columns(specification, request.needs_labels)
    optional = schema.list_replaced_structs(request.known_specification)
    if counts.keys() & chain(*hashing.list_features()):
        optional.update(list_optional_columns(specification))
    if names := [name for name in used_columns if not (counts[name] or name in optional)]:
        is_unexpected = schema.has_header and hashing.positional_column_count
        raise InvalidInputError(
            "these columns are in the feature specification but not in the file: "
            + format_names(names)
            + ("; the file has a header, and the training files had none" if is_unexpected else "")
        )
    if names := [name for name in used_columns if counts[name] > 1]:
        raise InvalidInputError(
            f"these columns occur more than once, ignoring case: {format_names(names)}"
        )
    if not (hashing.numeric_columns or hashing.categorical_columns or hashing.crosses):
        raise InvalidInputError("the table has no feature columns; check --delimiter")
    return specification


def check_roles(schema: TableSchema, hashing: ColumnHashing, request: ReadRequest) -> list[str]:
    """Refuse ambiguous columns. Return those that are categorical only for want of a fraction.

    This follows resolve_specification, because another file of the import may decide a role.
    """
    if hashing.numeric_transform == "log" and not hashing.numeric_columns:
        raise InvalidInputError("--numeric-transform log needs --numeric-columns")
    if names := [name for name in list_crossed_columns(hashing) if name in hashing.numeric_columns]:
        raise InvalidInputError(
            f"--cross needs categorical columns, but these are numeric: {format_names(names)}"
        )
    stated = _find_categorical_columns(schema, request.options)
    kinds = dict(zip(schema.names, schema.kinds, strict=True))
    present = filter(kinds.__contains__, hashing.categorical_columns)
    inferred = [name for name in present if name not in stated]
    dates = [name for name in inferred if kinds[name] == "local_date"]
    accepted_dates = {*schema.constants, *request.stored_roles.local_date_columns}
    if hashing.version > 1 and (names := [name for name in dates if name not in accepted_dates]):
        raise InvalidInputError(
            "these columns have dates in a local format, which would be other features than the "
            f"same dates in ISO 8601: {format_names(names)}; write them like 2024-01-31, or list "
            "the columns in --categorical-columns to hash their text"
        )
    if not request.infers_roles:
        return []
    decided = {*list_crossed_columns(hashing), *request.stored_roles.categorical_columns}
    inferred = [name for name in inferred if name not in decided]
    # A dataset of an older hashing version may have its role from a file of this kind.
    accepts_mixed = request.options.dataset_specification is not None and hashing.version < 3
    if not accepts_mixed and (names := [name for name in inferred if kinds[name] == "mixed"]):
        raise InvalidInputError(
            "these columns have fractions, but mostly text that is not a number: "
            f"{format_names(names)}; leave the cells of missing quantities empty, or list the "
            "columns in --categorical-columns"
        )
    stored = request.known_specification.hashing
    settled = set(stored.categorical_columns if stored else ())
    if hashing.version >= FIRST_TYPED_VERSION:  # A column without a type has had no value.
        settled.intersection_update(request.known_specification.get_column_types())
    added = [name for name in inferred if name not in settled]
    if names := [name for name in added if kinds[name] == "whole_float"]:
        raise InvalidInputError(
            "these columns have a floating-point type but only whole numbers, as pandas stores "
            f"identifiers with a missing value: {format_names(names)}; {ROLE_ADVICE}"
        )
    return [name for name in inferred if kinds[name] in ("integer", "empty")]


def list_crossed_columns(hashing: ColumnHashing) -> list[str]:
    return sorted({name for cross in hashing.crosses for name in cross})


def list_used_columns(specification: FeatureSpecification, needs_labels: bool) -> list[str]:
    hashing = specification.hashing
    assert hashing
    targets = (hashing.label_column, hashing.weight_column) if needs_labels else ()
    features = *hashing.numeric_columns, *hashing.categorical_columns
    names = *targets, specification.offset_column or None, *features, *list_crossed_columns(hashing)
    return [name for name in dict.fromkeys(names) if name is not None]


def list_optional_columns(specification: FeatureSpecification) -> set[str]:
    is_optional = specification.has_optional_columns
    return set(chain(*get_hashing(specification).list_features())) if is_optional else set()


def list_absent_columns(
    schema: TableSchema, hashing: ColumnHashing, options: ReadOptions
) -> tuple[str, ...]:
    """Return the features' columns that the file lacks, unless --feature-columns omits them."""
    names = schema.find_columns(options.feature_columns, "--feature-columns")
    used = set(chain(*hashing.list_features()))
    names = used.intersection([*names, *list_crossed_columns(hashing)]) if names else used
    return tuple(sorted(names.intersection(schema.absent_names)))


def _find_stated_features(schema: TableSchema, options: ReadOptions) -> set[str]:
    numeric = schema.find_columns(options.numeric_columns, "--numeric-columns")
    return numeric | schema.find_columns(options.categorical_columns, "--categorical-columns")


def _ignore_extra_labels(
    schema: TableSchema, request: ReadRequest, labels: Sequence[str]
) -> ReadRequest:
    """A stored role keeps them out of the features of later files, also those of a warm start."""
    options = request.options
    if conflicts := sorted(_find_stated_features(schema, options).intersection(labels)):
        raise InvalidInputError(f"an extra label cannot be a feature: {format_names(conflicts)}")
    # A label or a weight among them is refused later, with a better message.
    targets = options.label_column, options.weight_column, options.offset_column
    present = (name for name in labels if name in schema.names and name not in targets)
    options = msgspec.structs.replace(options, ignore_columns=(*options.ignore_columns, *present))
    return dataclasses.replace(request, options=options)


def _remove_time_columns(
    schema: TableSchema, request: ReadRequest, hashing: ColumnHashing, names: Sequence[str]
) -> ColumnHashing:
    """A later part, such as the hour of the day, stays if an option or the dataset lists it."""
    options, stored = request.options, request.known_specification.hashing
    listed = _find_categorical_columns(schema, options)
    listed |= schema.find_columns(options.numeric_columns, "--numeric-columns")
    targets = hashing.label_column, hashing.weight_column
    if names[0] in {*listed, *targets, *list_crossed_columns(hashing)}:
        raise InvalidInputError(
            f"the time column {quote_text(names[0])} cannot be a feature, a label or a weight"
        )
    listed |= schema.find_columns(options.feature_columns, "--feature-columns")
    listed.update((*stored.numeric_columns, *stored.categorical_columns) if stored else ())
    removed = {names[0], *(name for name in names if name not in listed)}
    return msgspec.structs.replace(
        hashing,
        numeric_columns=tuple(sorted({*hashing.numeric_columns} - removed)),
        categorical_columns=tuple(sorted({*hashing.categorical_columns} - removed)),
    )


def _select_features(
    schema: TableSchema, request: ReadRequest, hashing: ColumnHashing
) -> ColumnHashing:
    """Apply --feature-columns. A model's features are fixed, and a dataset's can only grow."""
    options, stored = request.options, request.known_specification.hashing
    stored_names = {*stored.numeric_columns, *stored.categorical_columns} if stored else set()
    names = _find_selected_columns(schema, request)
    ignored = schema.find_columns(options.ignore_columns, "--ignore-columns")
    if removed := sorted(stored_names.intersection(schema.names) - (names - ignored)):
        raise InvalidInputError(
            f"the options omit the stored feature columns {format_names(removed)}; to remove a "
            "column, import into a new dataset, on which a model can warm-start"
        )
    crosses = set(stored.crosses if stored else ())
    if request.model_specification:
        names = stored_names
    else:
        candidates = {*hashing.numeric_columns, *hashing.categorical_columns}
        roles = _find_stated_features(schema, options)
        if unselected := sorted(roles - names - stored_names):
            raise InvalidInputError(
                "these columns have a role, but are not in --feature-columns: "
                + format_names(unselected)
            )
        names &= candidates
        names |= stored_names - schema.list_replaced_structs(request.known_specification)
        crosses.update(hashing.crosses)
    absent_numeric = schema.absent_names.intersection(stored.numeric_columns if stored else ())
    numeric = names.intersection([*hashing.numeric_columns, *absent_numeric])
    return msgspec.structs.replace(
        hashing,
        numeric_columns=tuple(sorted(numeric)),
        categorical_columns=tuple(sorted(names - numeric)),
        crosses=tuple(sorted(crosses)),
    )


def _find_selected_columns(schema: TableSchema, request: ReadRequest) -> set[str]:
    stored = request.known_specification.hashing
    stored_names = (*stored.numeric_columns, *stored.categorical_columns) if stored else ()
    return schema.find_columns(request.options.feature_columns or stored_names, "--feature-columns")


def _find_categorical_columns(schema: TableSchema, options: ReadOptions) -> set[str]:
    """An ignored column may have a stated type, for its crosses."""
    strings = schema.find_columns(options.string_columns, "--string-columns")
    strings -= schema.find_columns(options.ignore_columns, "--ignore-columns")
    return strings | schema.find_columns(options.categorical_columns, "--categorical-columns")


def _find_stated_roles(
    schema: TableSchema, options: ReadOptions, hashing: ColumnHashing
) -> StatedRoles:
    ignored = schema.find_columns(options.ignore_columns, "--ignore-columns")
    listed = _find_categorical_columns(schema, options)
    kinds = dict(zip(schema.names, schema.kinds, strict=True))
    dates = (name for name in listed if kinds.get(name) == "local_date")
    categorical = hashing.categorical_columns if options.numeric_columns else tuple(listed)
    strings = schema.find_columns(options.string_columns, "--string-columns")
    return StatedRoles(tuple(ignored), categorical, tuple(dates), string_columns=tuple(strings))


def _require_same_layout(
    schema: TableSchema, model_hashing: ColumnHashing, options: ReadOptions
) -> None:
    """Positions identify the same columns only in files with the same number of columns."""
    count, expected_count = schema.positional_column_count, model_hashing.positional_column_count
    if count and expected_count and count != expected_count:
        remedy = "For a file without its label column, use predict --no-label"
        if count > expected_count:
            remedy = "If a cell was split at a character that it contains, state --delimiter"
            if options.is_label_absent:
                remedy += ". If the file has its label column, omit --no-label"
        elif model_hashing.weight_column:
            remedy = (
                "Without a header, an absent column cannot be identified, so keep the weight "
                "column, with any weights. An absent label column must be declared; see --help"
            )
        raise InvalidInputError(
            f"found {count} columns including the label; the model's feature specification has "
            f"{expected_count}. {remedy}"
        )


def _infer_hashing(schema: TableSchema, request: ReadRequest) -> ColumnHashing:
    """A dataset's specification is extended by the file's columns, so that a difference shows."""
    options = request.options
    stored = request.known_specification.hashing
    if reference := options.label_column or (stored and stored.label_column):
        label_column = schema.find_column(reference, "--label-column")
    elif schema.has_header or DEFAULT_LABEL_COLUMN in schema.constants:
        label_column = schema.find_column(DEFAULT_LABEL_COLUMN, "the label (set --label-column)")
    else:
        label_column = schema.names[0]
    has_types = request.hashing_version >= FIRST_TYPED_VERSION
    modulus = DEFAULT_HASH_MODULUS if has_types else UNTYPED_HASH_MODULUS
    base = stored or ColumnHashing(
        "murmur3_x86_32", 0, modulus, label_column, None, (), (), "identity"
    )
    ignored = {*list_crossed_columns(base), *request.stored_roles.ignored_columns}
    if stored or request.hashing_version == 1:
        ignored.update(schema.constants)
    kinds = {
        name: kind
        for name, kind in zip(schema.names, schema.kinds, strict=True)
        if not UNNAMED_COLUMN.fullmatch(name)
        and (name not in ignored or name in base.categorical_columns)
    }
    if request.has_optional_columns:
        file_kinds = dict(zip(schema.names, schema.kinds, strict=True))
        selected = _find_selected_columns(schema, request)
        kinds = {name: file_kinds.get(name, "empty") for name in selected}
    structs = schema.list_replaced_structs(request.known_specification)
    numeric = {
        name for name in kinds if kinds[name] == "real" or name in options.fractional_columns
    }.difference(request.stored_roles.categorical_columns)
    return msgspec.structs.replace(
        base,
        label_column=label_column,
        numeric_columns=tuple({*base.numeric_columns, *numeric} - structs),
        categorical_columns=tuple({*base.categorical_columns, *kinds} - structs),
        positional_column_count=schema.positional_column_count,
        version=request.hashing_version,
    )


def _apply_options(
    schema: TableSchema, options: ReadOptions, defaults: ColumnHashing, offset_column: str | None
) -> ColumnHashing:
    label_column, weight_column = defaults.label_column, defaults.weight_column
    if options.label_column:
        label_column = schema.find_column(options.label_column, "--label-column")
    if (reference := options.weight_column) is not None:
        weight_column = schema.find_column(reference, "--weight-column") if reference else None
    targets = label_column, weight_column, offset_column
    numeric = schema.find_columns(options.numeric_columns, "--numeric-columns")
    categorical = _find_categorical_columns(schema, options)
    ignored = schema.find_columns(options.ignore_columns, "--ignore-columns")
    crosses = {tuple(sorted(schema.find_columns(cross, "--cross"))) for cross in options.crosses}
    version = options.hashing_version or defaults.version
    if any(len(cross) < 2 or version == 1 for cross in crosses):
        raise InvalidInputError("--cross needs two or more columns, and hashing version 2 or later")
    if options.string_columns and version < FIRST_TYPED_VERSION:
        raise InvalidInputError(f"--string-columns does not apply to hashing version {version}")
    role_counts = Counter([*targets, *numeric, *categorical, *ignored])
    role_counts.update(name for cross in crosses for name in cross if name in targets)
    if conflicts := sorted(name for name, count in role_counts.items() if name and count > 1):
        raise InvalidInputError(
            "a column can be only one of label, weight, offset, numeric, categorical and ignored: "
            f"{format_names(conflicts)}"
        )
    features = {*defaults.numeric_columns, *defaults.categorical_columns, *numeric, *categorical}
    features -= {*targets, *ignored}
    numeric = numeric or (features.intersection(defaults.numeric_columns) - categorical)
    return msgspec.structs.replace(
        defaults,
        function="xxh64" if version >= FIRST_TYPED_VERSION else "murmur3_x86_32",
        modulus=options.feature_count or defaults.modulus,
        label_column=label_column,
        weight_column=weight_column,
        numeric_columns=tuple(sorted(numeric)),
        categorical_columns=tuple(sorted(features - numeric)),
        numeric_transform=options.numeric_transform or defaults.numeric_transform,
        version=version,
        crosses=tuple(sorted(crosses)) or defaults.crosses,
    )
