"""The columns of the raw logs. journal/raw-log-generator.md has the fit of these constants."""

import math
from datetime import UTC, datetime
from typing import NamedTuple


class Column(NamedTuple):
    """An id for each 2^rank_shift adjacent ranks of a hierarchy.

    After lifetime_hours on average, a new id takes over the traffic of an id, and its descendants
    are replaced too. With a prefix the ids are strings, otherwise int64.
    """

    name: str
    rank_shift: int = 0
    lifetime_hours: float = math.inf
    prefix: str | None = None


class Hierarchy(NamedTuple):
    """Columns from the root to the leaf, each of which is a function of the next.

    The leaf's rank r has a probability proportional to 1 / (r + rank_offset). There are
    base_rank_count ranks, and ranks_per_row more for each row of the window. With a source, the
    rank is a function of that column's id.
    """

    columns: tuple[Column, ...]
    base_rank_count: int
    rank_offset: float = 1
    ranks_per_row: float = 0
    source: str | None = None

    def count_ranks(self, row_count: int) -> int:
        return self.base_rank_count + int(self.ranks_per_row * row_count)


class ListColumn(NamedTuple):
    """Up to max_length ids of the column element, which are a function of the column source."""

    name: str
    source: str
    element: str
    max_length: int


MARKETS = ("us", "de", "gb", "fr", "jp", "br", "it", "es", "ca", "nl", "pl", "se")
HIERARCHIES = (
    Hierarchy((Column("network_id", 2), Column("user_id", 0, 400, "u")), 100_000, 100, 1.1),
    Hierarchy(
        (Column("market", 10), Column("region_id", 6), Column("city", prefix="city-")),
        len(MARKETS) << 10,
        300,
        source="user_id",
    ),
    Hierarchy(
        (Column("os", 7, prefix="os-"), Column("device", prefix="device-")),
        2048,
        4,
        source="user_id",
    ),
    Hierarchy(
        (
            Column("industry", 12, prefix="industry-"),
            Column("advertiser_id", 8),
            Column("campaign_id", 5, 600),
            Column("ad_id", 2, 300),
            Column("creative_id", 0, 150),
        ),
        50_000,
        100,
        0.002,
    ),
    Hierarchy(
        (
            Column("publisher_id", 10),
            Column("site", 7, 2000, "site-"),
            Column("page", 0, 100, "https://example.com/"),
        ),
        100_000,
        1000,
        0.008,
    ),
    Hierarchy((Column("category_id", 10), Column("product_id", 0, 500)), 100_000, 300, 0.008),
    Hierarchy((Column("query", 0, 300, "q"),), 100_000, 2, 0.6),
    Hierarchy((Column("browser", prefix="browser-"),), 40, source="user_id"),
    Hierarchy((Column("slot", prefix="slot-"),), 12),
)
CROSSES = (("campaign_id", "publisher_id"), ("ad_id", "slot"), ("advertiser_id", "market"))
LIST_COLUMNS = (
    ListColumn("viewed_products", "user_id", "product_id", 260),
    ListColumn("keywords", "page", "query", 20),
)
# Each counter's name, the column whose activity it follows, and its mean logarithm.
COUNTERS = (
    ("user_clicks", "user_id", -0.5),
    ("user_sessions", "user_id", 1.0),
    ("user_views", "user_id", 2.5),
    ("ad_clicks", "ad_id", 3.0),
    ("ad_views", "ad_id", 6.5),
    ("page_clicks", "page", 0.5),
    ("page_views", "page", 4.0),
    ("product_sales", "product_id", 1.5),
)
START_TIME = datetime(2026, 1, 5, 18, tzinfo=UTC)
# The relative row counts of the hours from START_TIME on. After any number of whole days, the next
# five hours are peak hours. Every eighth hour gives nearly the same sum, which balances shards.
HOURLY_TRAFFIC = (10, 10, 10, 10, 10, 8, 6, 4, 2, 1, 1, 1, 1, 2, 3, 4, 4, 5, 5, 6, 6, 7, 8, 8)
IMPORT_OPTIONS = (
    "--label-column=click",
    "--extra-label-columns=conversion",
    "--attribute-columns=market",
    "--ignore-columns=event_time",
    f"--numeric-columns={COUNTERS[0][0]}-{COUNTERS[-1][0]}",
    "--numeric-transform=log",
    *(f"--cross={first},{second}" for first, second in CROSSES),
)
