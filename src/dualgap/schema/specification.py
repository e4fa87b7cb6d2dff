"""How files are read, and what a feature index means."""

from collections.abc import Collection, Iterable, Mapping
from typing import Any, Literal

import msgspec

from dualgap.errors import ConflictError, InvalidInputError
from dualgap.schema.durations import format_duration, parse_duration
from dualgap.schema.limits import MAX_FEATURE_COUNT

FileFormat = Literal["libsvm", "npz", "parquet", "csv"]
NumericTransform = Literal["identity", "log"]
HashingVersion = Literal[1, 2, 3, 4]
# Pairs of a name and a type of docs/hashing.md, sorted by name.
ColumnTypes = tuple[tuple[str, str], ...]
MapPaths = tuple[tuple[str, tuple[str, ...]], ...]

DEFAULT_HASHING_VERSION: HashingVersion = 4
FIRST_TYPED_VERSION = 4  # From this hashing version on, columns have types.
# An earlier hashing version is selected to match stored data, so it keeps its release's default.
DEFAULT_HASH_MODULUS, UNTYPED_HASH_MODULUS = 2**24, 2**20
DEFAULT_LABEL_COLUMN = "label"
DEFAULT_VECTOR_COLUMN = "features"
NESTING_ADVICE = (
    "a served row has only one of them, so write the column with one type in all files, give the "
    "changed one a new name, or import into a new dataset"
)


class ColumnHashing(msgspec.Struct, frozen=True, omit_defaults=True):
    """Maps the cells of a table to features, as docs/hashing.md defines. Names are sorted.

    The identities of stored partitions hash the JSON form, so a new field is omitted by default.
    """

    function: Literal["murmur3_x86_32", "xxh64"]
    seed: int
    modulus: int
    label_column: str
    weight_column: str | None
    numeric_columns: tuple[str, ...]
    categorical_columns: tuple[str, ...]
    numeric_transform: NumericTransform
    # Set iff the columns have positions as names. A default from a factory is never omitted.
    positional_column_count: int | None = msgspec.field(default_factory=lambda: None)
    version: HashingVersion = 1
    crosses: tuple[tuple[str, ...], ...] = ()

    def list_features(self) -> set[tuple[str, ...]]:
        """Return the crosses, and each feature column as a tuple of one name."""
        return {*zip((*self.numeric_columns, *self.categorical_columns)), *self.crosses}


class StatedRoles(msgspec.Struct, frozen=True, omit_defaults=True):
    """The columns whose role was stated and not inferred, so that no later file calls it in doubt.

    local_date_columns are those of categorical_columns that had dates in a local format.
    extra_label_columns has a model's label if that was an extra one, whose cells may be empty.
    first_label_columns then has the label by which negatives were sampled, except in release 0.4.0.
    string_columns have the type string once they have a value.
    """

    ignored_columns: tuple[str, ...] = ()
    categorical_columns: tuple[str, ...] = ()
    local_date_columns: tuple[str, ...] = ()
    extra_label_columns: tuple[str, ...] = ()
    first_label_columns: tuple[str, ...] = ()
    string_columns: tuple[str, ...] = ()


class UntrainedFeatures(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a model omits from the fields of these names, because no training row had an entry."""

    column_types: ColumnTypes = ()
    map_paths: MapPaths = ()
    crosses: tuple[tuple[str, ...], ...] = ()


class TargetColumns(msgspec.Struct, frozen=True):
    label_column: str
    weight_column: str | None


class EventTime(msgspec.Struct, frozen=True):
    """columns has one name, or those of the parts of a date and time. resolution is in seconds."""

    columns: tuple[str, ...]
    resolution: int

    def format_options(self) -> str:
        resolution = format_duration(self.resolution)
        return f"--time-column {','.join(self.columns)} --time-resolution {resolution}"


class ExtraColumns(msgspec.Struct, frozen=True):
    """The names of Rows.extra_labels and of Rows.attributes, each sorted."""

    labels: tuple[str, ...] = ()
    attributes: tuple[str, ...] = ()

    def list_names(self) -> list[str]:
        return list(dict.fromkeys([*self.labels, *self.attributes]))


class FeatureSpecification(msgspec.Struct, frozen=True, cache_hash=True):
    """Decides the meaning of a feature index, and the column that holds base margins.

    Without hashing, index j of a file is feature j - index_base. vector_column and target_columns
    are unset until a sparse Parquet file decides them. delimiter is that of the last text table
    for which it was stated or that had no header. Other files may have another one.

    column_types omits the columns that have had no value, and in a model those without an entry in
    its training rows. has_backslash_escapes is set once a text table has shown Spark's dialect,
    which then applies to files that fit both dialects.

    map_paths has each typed column that is nested in both structs and maps, with the start of its
    name at each of its maps. JSON has objects for both, and the type does not order them.

    has_optional_columns is set by --feature-columns: a file may lack a feature's column, its other
    columns are ignored, and a later import may add columns and crosses.

    event_time is that of all rows of a dataset. It decides no margin, so scoring ignores it.
    The same holds for extra_columns, which a later import may add to. A model has none, but
    keeps in attribute_types the types of those that are no features, for evaluations of files.

    Only a model has untrained_features, which decides no margin either.
    """

    index_base: int = 0
    hashing: ColumnHashing | None = None
    offset_column: str | msgspec.UnsetType = msgspec.UNSET
    vector_column: str | msgspec.UnsetType = msgspec.UNSET
    target_columns: TargetColumns | msgspec.UnsetType = msgspec.UNSET
    stated_roles: StatedRoles | msgspec.UnsetType = msgspec.UNSET
    delimiter: str | msgspec.UnsetType = msgspec.UNSET
    column_types: ColumnTypes | msgspec.UnsetType = msgspec.UNSET
    has_backslash_escapes: bool | msgspec.UnsetType = msgspec.UNSET
    has_optional_columns: bool | msgspec.UnsetType = msgspec.UNSET
    event_time: EventTime | msgspec.UnsetType = msgspec.UNSET
    extra_columns: ExtraColumns | msgspec.UnsetType = msgspec.UNSET
    map_paths: MapPaths | msgspec.UnsetType = msgspec.UNSET
    attribute_types: ColumnTypes | msgspec.UnsetType = msgspec.UNSET
    untrained_features: UntrainedFeatures | msgspec.UnsetType = msgspec.UNSET

    def get_label_column(self) -> str:
        """A format without named columns counts as having the default one."""
        columns = self.hashing or self.target_columns
        return columns.label_column if columns else DEFAULT_LABEL_COLUMN

    def select_label(self, name: str) -> "FeatureSpecification":
        """Return that of the same files with name as their only label. Other labels are ignored."""
        if not self.extra_columns and name == self.get_label_column():
            return self
        replace, extra_columns = msgspec.structs.replace, self.extra_columns or ExtraColumns()
        roles = self.stated_roles or StatedRoles()
        if name in extra_columns.labels:
            first_labels = (self.get_label_column(),)
            roles = replace(roles, extra_label_columns=(name,), first_label_columns=first_labels)
        selected = replace(self, extra_columns=msgspec.UNSET, stated_roles=merge_roles(roles))
        if hashing := self.hashing:
            ignored = {*roles.ignored_columns, *extra_columns.labels, hashing.label_column} - {name}
            types = self.get_column_types()
            unused = set(extra_columns.attributes) - self.list_feature_columns()
            return replace(
                selected,
                hashing=replace(hashing, label_column=name),
                stated_roles=merge_roles(replace(roles, ignored_columns=tuple(ignored))),
                column_types=sort_column_types({key: types[key] for key in types.keys() - unused}),
                attribute_types=sort_column_types({key: types[key] for key in unused & {*types}}),
            )
        if targets := self.target_columns:
            return replace(selected, target_columns=replace(targets, label_column=name))
        return selected

    def select_features(self, features: set[tuple[str, ...]]) -> "FeatureSpecification":
        """Return that of a model whose training rows have entries of only these features.

        The index of any other feature has no weight, or that of a feature that it collides with.
        """
        if not (hashing := self.hashing) or features >= self.list_typed_features():
            return self
        replace, columns = msgspec.structs.replace, {name for names in features for name in names}
        types = {name: item for name, item in self.column_types or () if name in columns}
        untrained = tuple(
            cross
            for cross in hashing.crosses
            if cross not in features and columns.issuperset(cross)
        )
        crosses = tuple(cross for cross in hashing.crosses if cross not in untrained)
        return replace(
            self,
            hashing=replace(hashing, crosses=crosses),
            column_types=sort_column_types(types),
            map_paths=tuple(item for item in self.map_paths or () if item[0] in types)
            or msgspec.UNSET,
            untrained_features=UntrainedFeatures(
                tuple(item for item in self.column_types or () if item[0] not in types),
                tuple(item for item in self.map_paths or () if item[0] not in types),
                untrained,
            ),
        )

    def restore_features(self) -> "FeatureSpecification":
        """Undo select_features: return the specification that the training rows were read with."""
        if not (untrained := self.untrained_features):
            return self
        return msgspec.structs.replace(
            _adopt_untrained_crosses(self, self),
            column_types=sort_column_types(dict(untrained.column_types) | self.get_column_types()),
            map_paths=tuple(sorted({*untrained.map_paths, *(self.map_paths or ())}))
            or msgspec.UNSET,
            untrained_features=msgspec.UNSET,
        )

    def list_feature_columns(self) -> set[str]:
        """Return the columns that are features or in a cross."""
        features = self.hashing.list_features() if self.hashing else set()
        return {name for names in features for name in names}

    def get_column_types(self) -> dict[str, str]:
        return dict(self.column_types or ())

    def get_map_paths(self) -> dict[str, tuple[str, ...]]:
        return dict(self.map_paths or ())

    def list_unread_columns(self) -> set[str]:
        """Return the ignored columns that are in no feature."""
        features = self.hashing.list_features() if self.hashing else set()
        return set((self.stated_roles or StatedRoles()).ignored_columns).difference(*features)

    def get_attribute_types(self) -> dict[str, str]:
        """Return the types by which --where and --group-by compare values."""
        return dict(self.attribute_types or ()) | self.restore_features().get_column_types()

    def list_typed_features(self) -> set[tuple[str, ...]]:
        """Return the columns and crosses that can add an entry to a row."""
        types = self.get_column_types()
        features = self.hashing.list_features() if self.hashing else set()
        return {names for names in features if types.keys() >= set(names)}

    def list_features_absent_from(self, other: "FeatureSpecification") -> set[tuple[str, ...]]:
        """Return the typed features that other does not read, even as a struct without fields."""
        read = other.hashing.list_features() if other.hashing else set()
        untyped = {names[0] for names in read}.difference(other.get_column_types())
        absent = self.list_typed_features() - read
        return {names for names in absent if not any(list_struct_fields(n, names) for n in untyped)}


class ReadOptions(msgspec.Struct, frozen=True):
    """What the user stated about the input files. None means not stated.

    feature_count bounds the indices of LIBSVM and .npz files, and is the hash modulus for tables.
    Columns are given by name, by 0-based position, or as an inclusive range FIRST-LAST of either.
    time_resolution has a unit, as in "15m".
    """

    index_base: int | None = None
    feature_count: int | None = None
    label_column: str | None = None
    weight_column: str | None = None
    numeric_columns: tuple[str, ...] = ()
    categorical_columns: tuple[str, ...] = ()
    ignore_columns: tuple[str, ...] = ()
    numeric_transform: NumericTransform | None = None
    header: bool | None = None
    delimiter: str | None = None
    file_format: FileFormat | None = None
    is_label_absent: bool = False  # For predictions on a table without a header.
    offset_column: str | None = None
    crosses: tuple[tuple[str, ...], ...] = ()
    hashing_version: HashingVersion | None = None
    max_invalid_rows: int = 0
    # An import sets these three: the specification that its rows are added to, which supplies what
    # is not stated, the columns that are numeric in any of its files, and the types of all files.
    dataset_specification: FeatureSpecification | None = None
    fractional_columns: tuple[str, ...] = ()
    inferred_types: ColumnTypes | None = None
    string_columns: tuple[str, ...] = ()
    feature_columns: tuple[str, ...] = ()
    time_column: str | None = None
    time_resolution: str | None = None
    extra_label_columns: tuple[str, ...] = ()
    attribute_columns: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        for name in ("label_column", "weight_column", "offset_column", "time_column"):
            if (reference := getattr(self, name)) is not None:
                msgspec.structs.force_setattr(self, name, str(reference))
        roles = "feature", "numeric", "categorical", "string", "ignore", "extra_label", "attribute"
        for role in roles:
            name = f"{role}_columns"
            msgspec.structs.force_setattr(self, name, _format_references(getattr(self, name)))
        msgspec.structs.force_setattr(self, "crosses", tuple(map(_format_references, self.crosses)))
        if self.index_base not in (None, 0, 1):
            raise InvalidInputError(f"--index-base {self.index_base} is not 0 or 1")
        if self.feature_count is not None and not 1 <= self.feature_count <= MAX_FEATURE_COUNT:
            raise InvalidInputError(
                f"--features {self.feature_count} is not in [1, {MAX_FEATURE_COUNT}]"
            )
        if self.time_resolution is not None:
            parse_duration("--time-resolution", self.time_resolution)
        if self.max_invalid_rows < 0:
            raise InvalidInputError(f"--max-invalid-rows {self.max_invalid_rows} is negative")
        if self.delimiter is not None and (
            len(self.delimiter) != 1 or not self.delimiter.isascii() or self.delimiter in '"\r\n'
        ):
            raise InvalidInputError(
                f"--delimiter {self.delimiter!r} must be one ASCII character other than a quote "
                "or a line ending"
            )


def _format_references(references: Any) -> tuple[str, ...]:
    """Accept integer positions, and one column in place of a sequence."""
    return tuple(map(str, [references] if isinstance(references, str | int) else references))


def merge_specifications(
    specifications: Iterable[tuple[str, FeatureSpecification]],
) -> FeatureSpecification:
    """Return the specification of the rows of several named sources, or raise ConflictError.

    The last target_columns and delimiter apply, because they decide no margin.
    """
    (owner, merged), *others = specifications
    for name, other in others:
        merged = _adopt_numeric_columns(_adopt_columns(merged, other), other)
        require_same_specification(other, merged, name, owner)
        require_same_nesting(other.get_column_types(), merged.get_column_types(), name, owner)
        merged = msgspec.structs.replace(
            merged,
            vector_column=other.vector_column or merged.vector_column,
            target_columns=other.target_columns or merged.target_columns,
            stated_roles=merge_roles(merged.stated_roles, other.stated_roles),
            delimiter=other.delimiter or merged.delimiter,
            column_types=sort_column_types(merged.get_column_types() | other.get_column_types()),
            has_backslash_escapes=other.has_backslash_escapes or merged.has_backslash_escapes,
            has_optional_columns=other.has_optional_columns or merged.has_optional_columns,
            event_time=merged.event_time or other.event_time,
            extra_columns=merge_extra_columns(merged.extra_columns, other.extra_columns),
            map_paths=_merge_map_paths(other, merged, name, owner),
            attribute_types=sort_column_types(
                dict(other.attribute_types or ()) | dict(merged.attribute_types or ())
            ),
        )
        require_separate_labels(merged)
    return merged


def _merge_map_paths(
    actual: FeatureSpecification,
    expected: FeatureSpecification,
    actual_source: str,
    expected_source: str,
) -> MapPaths | msgspec.UnsetType:
    merged = expected.get_map_paths()
    for name, paths in actual.get_map_paths().items():
        if merged.setdefault(name, paths) != paths:
            raise ConflictError(
                f"{actual_source}: column {name!r} has maps at {list(paths)}, but in "
                f"{expected_source} at {list(merged[name])}; {NESTING_ADVICE}"
            )
    return tuple(sorted(merged.items())) or msgspec.UNSET


def find_changed_structs(
    names: Collection[str], other_names: Collection[str]
) -> list[tuple[str, str]]:
    """Return the pairs of a column that only one side has, and a field of it on only the other."""
    own, other = set(names).difference(other_names), set(other_names).difference(names)
    return sorted(
        (parent, field)
        for parents, fields in ((own, other), (other, own))
        for field in fields
        for parent in parents.intersection(list_parent_names(field))
    )


def require_same_nesting(
    actual: Collection[str], expected: Collection[str], actual_source: str, expected_source: str
) -> None:
    """Refuse a column with values that is a struct in only one of two sources."""
    for parent, field in find_changed_structs(actual, expected)[:1]:
        sources = actual_source, expected_source
        struct_source, other_source = sources if field in actual else reversed(sources)
        raise ConflictError(
            f"column {parent!r} is a struct with the field {field!r} in {struct_source}, but has "
            f"another type in {other_source}; {NESTING_ADVICE}"
        )


def merge_extra_columns(
    *columns: ExtraColumns | msgspec.UnsetType,
) -> ExtraColumns | msgspec.UnsetType:
    labels = sorted({name for item in columns if item for name in item.labels})
    attributes = sorted({name for item in columns if item for name in item.attributes})
    return ExtraColumns(tuple(labels), tuple(attributes)) if labels or attributes else msgspec.UNSET


def require_separate_labels(specification: FeatureSpecification) -> None:
    """Refuse an extra label that has another role. As a feature it would predict itself."""
    if not specification.extra_columns:
        return
    targets, hashing = specification.hashing or specification.target_columns, specification.hashing
    roles: dict[object, str] = {specification.offset_column: "the offset"}
    if targets:
        roles |= {targets.label_column: "the label", targets.weight_column: "the weight"}
    if specification.event_time:
        roles |= dict.fromkeys(specification.event_time.columns, "the time")
    for names in hashing.list_features() if hashing else ():
        roles |= dict.fromkeys(names, "a feature")
    for name in specification.extra_columns.labels:
        if name in roles:
            raise ConflictError(
                f"column {name!r} cannot be both an extra label and {roles[name]}; to change the "
                "role of a stored column, import into a new dataset"
            )


def _adopt_untrained_crosses(
    specification: FeatureSpecification, model: FeatureSpecification
) -> FeatureSpecification:
    """Add the crosses that model omits, with or without which rows may have been read."""
    if not ((hashing := specification.hashing) and model.untrained_features):
        return specification
    crosses = tuple(sorted({*hashing.crosses, *model.untrained_features.crosses}))
    hashing = msgspec.structs.replace(hashing, crosses=crosses)
    return msgspec.structs.replace(specification, hashing=hashing)


def _adopt_columns(
    specification: FeatureSpecification, other: FeatureSpecification
) -> FeatureSpecification:
    """Add the columns and crosses of other that count as missing in the rows of specification.

    Those are all if columns are optional, and else those that replace a column or struct that has
    had no value.
    """
    hashing, added = specification.hashing, other.hashing
    if not (hashing and added and min(hashing.version, added.version) >= FIRST_TYPED_VERSION):
        return specification
    if hashing == added:
        return specification
    own = {*hashing.numeric_columns, *hashing.categorical_columns}
    names = {*added.numeric_columns, *added.categorical_columns}
    untyped = (own ^ names).difference(specification.get_column_types(), other.get_column_types())
    structs = {
        parent
        for parent in untyped
        if list_struct_fields(parent, names - own if parent in own else own - names)
    }
    crosses = set(hashing.crosses)
    if specification.has_optional_columns or other.has_optional_columns:
        crosses.update(added.crosses)
    else:
        typed = (own ^ names) - untyped
        fields = {name for name in untyped if typed.intersection(list_parent_names(name))}
        parents = names.intersection(
            parent for name in fields for parent in list_parent_names(name)
        )
        names = parents.union(*(list_struct_fields(parent, names) for parent in structs))
        structs |= fields
    names -= own
    numeric = names.intersection(added.numeric_columns).union(hashing.numeric_columns)
    hashing = msgspec.structs.replace(
        hashing,
        numeric_columns=tuple(sorted(numeric - structs)),
        categorical_columns=tuple(sorted((own | names) - numeric - structs)),
        crosses=tuple(sorted(crosses)),
    )
    return msgspec.structs.replace(specification, hashing=hashing)


def list_struct_fields(parent: str, names: Iterable[str]) -> list[str]:
    return [name for name in names if name.startswith(f"{parent}.")]


def list_parent_names(name: str) -> list[str]:
    """Return the names of the structs that may have this field, from the inside out."""
    names = []
    while "." in name:
        names.append(name := name.rpartition(".")[0])
    return names


def _adopt_numeric_columns(
    specification: FeatureSpecification, other: FeatureSpecification
) -> FeatureSpecification:
    """A column without a type has had no value, so its rows are the same in either role."""
    hashing = specification.hashing
    if not (hashing and other.hashing and hashing.version >= FIRST_TYPED_VERSION):
        return specification
    stated = (specification.stated_roles or StatedRoles()).categorical_columns
    names = {*hashing.categorical_columns}.intersection(other.hashing.numeric_columns)
    names = names.difference(specification.get_column_types(), stated)
    hashing = msgspec.structs.replace(
        hashing,
        numeric_columns=tuple(sorted({*hashing.numeric_columns, *names})),
        categorical_columns=tuple(sorted({*hashing.categorical_columns} - names)),
    )
    return msgspec.structs.replace(specification, hashing=hashing)


def sort_column_types(types: Mapping[str, str]) -> ColumnTypes | msgspec.UnsetType:
    return tuple(sorted(types.items())) or msgspec.UNSET


def merge_roles(*roles: StatedRoles | msgspec.UnsetType) -> StatedRoles | msgspec.UnsetType:
    fields = zip(*(msgspec.structs.astuple(item) for item in roles if item), strict=True)
    columns = [tuple(sorted(set().union(*field))) for field in fields]
    return StatedRoles(*columns) if any(columns) else msgspec.UNSET


def require_same_targets(specifications: Iterable[tuple[str, FeatureSpecification]]) -> None:
    """Refuse sparse rows whose labels or weights come from different columns."""
    sources: dict[TargetColumns, str] = {}
    for name, specification in specifications:
        if targets := specification.target_columns:
            sources.setdefault(targets, name)
    if len(sources) > 1:
        differences = "; ".join(
            f"{name} has --label-column {targets.label_column!r} and --weight-column "
            f"{targets.weight_column!r}"
            for targets, name in sources.items()
        )
        raise ConflictError(
            f"the feature specification differs: {differences}; only an import that replaces all "
            "partitions can change these columns"
        )


def require_same_specification(
    actual: FeatureSpecification,
    expected: FeatureSpecification,
    actual_source: str,
    expected_source: str,
) -> None:
    """Raise ConflictError, naming both sources and each field in which their margins differ."""
    if actual.hashing and not expected.hashing:
        difference = "found hashed columns, expected feature indices"
    elif expected.hashing and not actual.hashing:
        difference = "found feature indices, expected hashed columns"
    elif len({actual.vector_column, expected.vector_column} - {msgspec.UNSET}) > 1:
        difference = (
            f"the vector column is {actual.vector_column!r}, expected {expected.vector_column!r}"
        )
    else:
        for model in actual, expected:
            actual = _adopt_untrained_crosses(actual, model)
            expected = _adopt_untrained_crosses(expected, model)
        actual, expected = _adopt_columns(actual, expected), _adopt_columns(expected, actual)
        actual = _adopt_numeric_columns(actual, expected)
        expected = _adopt_numeric_columns(expected, actual)
        fields = _list_fields(actual)
        difference = "; ".join(
            _describe_difference(name, fields[name], value)
            for name, value in _list_fields(expected).items()
            if fields[name] != value
        ) or _describe_type_conflicts(actual, expected)
        if actual.hashing and expected.hashing:
            difference += _describe_remedy(actual.hashing, expected.hashing)
    if difference:
        raise ConflictError(
            f"{actual_source}: the feature specification differs from that of {expected_source}: "
            f"{difference}"
        )


def _describe_difference(name: str, actual: Any, expected: Any) -> str:
    """Of two lists of columns or crosses, omit the items that both have."""
    if isinstance(actual, tuple) and set(actual) & set(expected):
        changes = {"also has": {*actual} - {*expected}, "lacks": {*expected} - {*actual}}
        return f"{name} " + " and ".join(
            f"{verb} {', '.join(map(repr, sorted(items)))}"
            for verb, items in changes.items()
            if items
        )
    return f"{name} is {actual!r}, expected {expected!r}"


def _describe_remedy(actual: ColumnHashing, expected: ColumnHashing) -> str:
    if actual.version != expected.version:
        option = f"--hashing-version {expected.version}"
    elif actual.modulus != expected.modulus:
        option = f"--features {expected.modulus}"
    elif {*actual.categorical_columns} & {*expected.numeric_columns}:
        option = f"--numeric-columns {','.join(expected.numeric_columns)}"
    elif names := {*actual.numeric_columns} & {*expected.categorical_columns}:
        option = f"--categorical-columns {','.join(sorted(names))}"
    elif actual.version >= FIRST_TYPED_VERSION and (
        actual.list_features() != expected.list_features()
    ):
        return (
            ". To let columns and crosses change, import with --feature-columns; to skip a new "
            "column, list it in --ignore-columns"
        )
    else:
        return ""
    return f". Read the files, or if they are stored import them into a new dataset, with {option}"


def _describe_type_conflicts(actual: FeatureSpecification, expected: FeatureSpecification) -> str:
    types = actual.get_column_types()
    conflicts = "; ".join(
        f"column {name!r} has the type {types[name]}, expected {expected_type}"
        for name, expected_type in expected.get_column_types().items()
        if types.get(name, expected_type) != expected_type
    )
    return conflicts and (
        f"{conflicts}. A stored type never changes, so import the files into one dataset, or "
        "into new ones with the same --string-columns"
    )


def _list_fields(specification: FeatureSpecification) -> dict[str, Any]:
    fields = msgspec.structs.asdict(specification.hashing) if specification.hashing else {}
    fields.pop("weight_column", None)
    fields.pop("function", None)  # The version decides it.
    fields["--hashing-version"] = fields.pop("version", None)
    return fields | {
        "index_base": specification.index_base,
        "offset_column": specification.offset_column or None,
    }
