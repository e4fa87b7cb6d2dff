# A listing is repeated until a walk finds every file of the previous one

**Problem.** A walk of directories is no snapshot. A file that moved from a directory that was not yet read to one that was read, or a log that
was rotated between the listing and its read, was [omitted with status 0](bugs/bug-rotation-omits-a-new-file.md).

**Rule.** `list_files` walks all named paths, and returns the first walk in which every file of the previous walk has its path, its inode
and at least its size. A file that the first walk missed is simply new in the second. A file that the second missed causes a third. After five walks it refuses.
An import checks the same inode and size once more, directly after it has hashed each file, and refuses a difference. The size detects `copytruncate`, and is the only evidence for an object.

**Options.**

| Option | Result |
|---|---|
| A snapshot from the change times of directories (50c8680) | [Undone](bugs/bug-move-during-a-repeated-listing.md): a busy hidden file prevented it, and an expiry during the hashing failed an import |
| Two equal walks (bfe9b49, only for a worker's removals) | As a rule for all listings, it would refuse a directory that receives a file during every walk |
| The later walk contains the earlier one | Chosen. Arrivals, appended rows and hidden files cost nothing, and one expiry costs at most two more walks |
| Repeating the import after a rotation between listing and read | Not built. A file that changes after it was hashed is refused already, so callers handle that status |

**Limits.** A file that both of the last two walks miss is omitted until the next import: it cannot be told from a deleted one. That no longer deletes a
partition, because an absent file never does. `predict` and `evaluate` repeat the walk, but do not check a file after its read. Every listing costs two walks.

**Tests.** `tests/files/test_moving_files.py` replaces `test_rotation_during_listing.py`. Its scenarios about removals that a worker reports went with that mechanism.
