# An Iceberg directory can stand for a snapshot that was never committed

With a catalog, a writer stores `00007-UUID.metadata.json` and then changes the catalog's pointer. Between the two, or after a crash there, the directory is the same as after a commit.
An import of the directory then mirrors the rows of that write. After the next commit two files have that version, and the import is refused until a later one.

Tables without a catalog (`v7.metadata.json`) commit by renaming, and are not affected. Neither is an import that names the metadata file or `--snapshot`.

Refusing every such directory would exclude this, and would make each hourly import ask the catalog first. The directory is accepted because the rows are those of a complete
write, the version records their snapshot id, and a later `--replace` removes them. A fix would take the table's name in a catalog, and resolve it with `pyiceberg.catalog.load_catalog`.
