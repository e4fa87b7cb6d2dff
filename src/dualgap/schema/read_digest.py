"""One digest of all read options that decide which rows a file has."""

import msgspec
import xxhash

from dualgap.schema.specification import FeatureSpecification

# They only supply defaults or silence warnings. Every other field counts, also a future one.
_NEUTRAL_FIELDS = dict.fromkeys(
    ["stated_roles", "delimiter", "has_optional_columns"], msgspec.UNSET
)


def compute_read_digest(specification: FeatureSpecification) -> int:
    options = msgspec.structs.replace(specification, **_NEUTRAL_FIELDS)
    return xxhash.xxh3_64_intdigest(msgspec.json.encode(options))
