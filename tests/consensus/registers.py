"""Drives a root register in a fake cluster."""

import asyncio

from dualgap.consensus.root_record import RootPointer


async def advance_pointer(register, commit_count=1):
    pointer = await register.recover_pointer()
    for _ in range(commit_count):
        previous, pointer = pointer, RootPointer(pointer.sequence + 1, f"d{pointer.sequence + 1}")
        await register.swap_pointer(previous, pointer)
    return pointer


async def run_maintenance(register, duration=6):
    for _ in range(duration):
        await register.maintain_witnesses()
        await asyncio.sleep(1)
