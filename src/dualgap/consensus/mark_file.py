"""The durable state of a witness."""

from typing import ClassVar

import msgspec
from msgspec.structs import asdict, astuple

from dualgap.consensus.root_record import INITIAL_RECORD, NO_BALLOT, Ballot, Generations, RootRecord
from dualgap.storage.disk import Disk
from dualgap.storage.record_files import read_record_file, write_record_file

SLOT_NAMES = ("mark-0", "mark-1")


class WitnessState(msgspec.Struct, frozen=True):
    mark: RootRecord = INITIAL_RECORD
    promised_ballot: Ballot = NO_BALLOT
    generations: Generations = {}


class _StoredMark(RootRecord, frozen=True):
    """Version 1 is a plain RootRecord."""

    record_version: ClassVar[int] = 2

    promised_ballot: Ballot = NO_BALLOT
    generations: Generations = msgspec.field(default_factory=dict)
    write_count: int = 0


class MarkFile:
    """Overwrites two files alternately: a torn write keeps the previous state, and a write needs
    one fdatasync and no free space. Methods block.

    Without has_votes, a mark only proves that a commit exists. So it counts even if its sync fails,
    and the highest revision wins, since write_count restarts after a load that read no slot.
    """

    def __init__(self, disk: Disk, has_votes: bool = True) -> None:
        self.io_errors: list[OSError] = []  # Of the last load without has_votes.
        self.has_corrupt_slot = False  # Then the loaded state may not be the last one saved.
        self.mark = INITIAL_RECORD  # The one that was last loaded or saved.
        self._disk = disk
        self._has_votes = has_votes
        self._next_slot_index = 0
        self._write_count = 0

    @property
    def has_current_format(self) -> bool:
        """False if there is no state, or if it has version 1."""
        return self._write_count > 0

    def load_state(self) -> WitnessState:
        state = WitnessState()
        self.io_errors, self.has_corrupt_slot, self._write_count = [], False, 0
        io_errors = None if self._has_votes else self.io_errors
        for index, name in enumerate(SLOT_NAMES):
            stored = read_record_file(self._disk, name, _StoredMark, io_errors)
            self.has_corrupt_slot |= stored is None and name in self._disk.list_files()
            newest = self._get_sort_key(self._write_count, state.mark.revision)
            if stored and self._get_sort_key(stored.write_count, stored.revision) > newest:
                *fields, promised_ballot, generations, self._write_count = astuple(stored)
                state = WitnessState(RootRecord(*fields), promised_ballot, generations)
                self._next_slot_index = 1 - index
        self.mark = state.mark
        return state

    def _get_sort_key(self, write_count: int, revision: int) -> tuple[int, int]:
        return (write_count, revision) if self._has_votes else (revision, write_count)

    def save_state(self, state: WitnessState) -> None:
        stored = _StoredMark(
            **asdict(state.mark),
            promised_ballot=state.promised_ballot,
            generations=state.generations,
            write_count=self._write_count + 1,
        )
        write_record_file(self._disk, SLOT_NAMES[self._next_slot_index], stored)
        self._next_slot_index = 1 - self._next_slot_index
        self._write_count += 1
        self.mark = state.mark
