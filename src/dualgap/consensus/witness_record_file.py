"""The durable state of a witness."""

import msgspec
from msgspec.structs import asdict, astuple

from dualgap.consensus.root_record import INITIAL_RECORD, NO_BALLOT, Ballot, Generations, RootRecord
from dualgap.storage.disk import Disk
from dualgap.storage.record_files import read_record_file, write_record_file

SLOT_NAMES = ("mark-0", "mark-1")


class WitnessState(msgspec.Struct, frozen=True):
    witness_record: RootRecord = msgspec.field(default=INITIAL_RECORD, name="mark")
    promised_ballot: Ballot = NO_BALLOT
    generations: Generations = {}


class _StoredWitnessRecord(RootRecord, frozen=True):
    """Version 1 is a plain RootRecord."""

    promised_ballot: Ballot = NO_BALLOT
    generations: Generations = msgspec.field(default_factory=dict)
    write_count: int = 0

    @property
    def record_version(self) -> int:
        return max(2, super().record_version)


class WitnessRecordFile:
    """Overwrites two files alternately: a torn write keeps the previous state, and a write needs
    one fdatasync and no free space. Methods block."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._next_slot_index = 0
        self._write_count = 0

    def load_state(self) -> WitnessState:
        state, self._write_count = WitnessState(), 0
        for index, name in enumerate(SLOT_NAMES):
            stored = read_record_file(self._disk, name, _StoredWitnessRecord)
            newest = self._write_count, state.witness_record.revision
            if stored and (stored.write_count, stored.revision) > newest:
                *fields, promised_ballot, generations, self._write_count = astuple(stored)
                state = WitnessState(RootRecord(*fields), promised_ballot, generations)
                self._next_slot_index = 1 - index
        return state

    def save_state(self, state: WitnessState) -> None:
        stored = _StoredWitnessRecord(
            **asdict(state.witness_record),
            promised_ballot=state.promised_ballot,
            generations=state.generations,
            write_count=self._write_count + 1,
        )
        write_record_file(self._disk, SLOT_NAMES[self._next_slot_index], stored)
        self._next_slot_index = 1 - self._next_slot_index
        self._write_count += 1
