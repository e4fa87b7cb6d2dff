"""Raw rows of several column types, and the models that a cluster trains on them."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from dualgap import ReadOptions, predict_row


def create_rows(row_count, seed=0):
    random = np.random.default_rng(seed)
    return [
        {
            "City": str(random.choice(["Zürich", "Oslo", "17.10"])) if index % 7 else None,
            "ad_id": 2**62 + int(random.integers(20)),
            "is_mobile": bool(random.integers(2)),
            "price": float(random.normal()),
            "tags": [f"tag-{tag}" for tag in random.integers(9, size=index % 4)],
            "device": {"os": f"os-{random.integers(3)}"},
            "items": [{"id": int(item)} for item in random.integers(5, size=index % 3)],
            "bias": float(random.normal(0, 0.1)),
        }
        for index in range(row_count)
    ]


def import_rows(client, dataset, directory, feature_count=2**16):
    rows = [
        row | {"label": int(row["price"] + row["ad_id"] % 3 + index % 4 > 2)}
        for index, row in enumerate(create_rows(400))
    ]
    pq.write_table(pa.Table.from_pylist(rows), path := directory / "rows.parquet")
    options = ReadOptions(
        feature_count=feature_count,
        crosses=(("ad_id", "tags"),),
        numeric_transform="log",
        offset_column="bias",
    )
    client.import_files(dataset, path, options)


def train_version(client, name, rows, **options):
    """Return the response that the new certified version must give for rows."""
    version = client.train_model(name, name, **options).version
    model = client.download_model(name)
    return {"version": version, "predictions": [predict_row(row, model) for row in rows]}
