import asyncio
import threading

from msgspec.structs import replace

from dualgap.consensus.known_record import KnownRecordFile
from dualgap.consensus.root_record import INITIAL_RECORD
from dualgap.consensus.witness_record_file import WitnessRecordFile, WitnessState


def test_blocked_disk_does_not_block_the_callers_of_save_record(monkeypatch):
    record, unblocked = replace(INITIAL_RECORD, cluster_id="id"), threading.Event()
    monkeypatch.setattr(WitnessRecordFile, "load_state", lambda _: WitnessState())
    monkeypatch.setattr(WitnessRecordFile, "save_state", lambda *_: unblocked.wait())

    async def save_records():
        file = KnownRecordFile(None)
        try:
            for _ in range(100):
                await file.save_record(record)
        finally:
            unblocked.set()
        while await file.read_record() == INITIAL_RECORD:
            await asyncio.sleep(0.01)
        return await file.read_record()

    assert asyncio.run(asyncio.wait_for(save_records(), 20)) == record
