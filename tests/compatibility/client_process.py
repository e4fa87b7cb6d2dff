"""A Client and a ModelReader of an earlier release, in a process that runs this file."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path
from unittest import mock

import msgspec

from dualgap import Client, ModelReader, create_job_options, errors
from dualgap.protocol.api import AddPartitions

RETRY_TIMEOUT = 120


class ClientProcess(subprocess.Popen):
    def __init__(self, python_command, urls):
        command = [*python_command, __file__, *urls]
        super().__init__(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def __exit__(self, *exception_info):
        self.kill()
        super().__exit__(*exception_info)

    def call_method(self, name, *arguments, **options):
        """Return the JSON form of the result of that method of ServingClient."""
        print(json.dumps([name, arguments, options], default=str), file=self.stdin, flush=True)
        error_name, result = json.loads(self.stdout.readline())
        if error_name:
            raise getattr(errors, error_name)(result)
        return result


class ServingClient(Client):
    def start_reader(self, urls, model):
        self._reader = ModelReader(urls, model, poll_seconds=0.2, retry_timeout=RETRY_TIMEOUT)

    def get_reader_weights(self):
        return self._reader.model.weights.tolist()

    def download_weights(self, model, version="certified"):
        return self.download_model(model, version).weights.tolist()

    def queue_job(self, model, dataset, **options):
        self.submit_job(create_job_options(model, dataset, model, **options))

    def import_matrix_with_barrier(self, barrier_path, *arguments):
        """Create barrier_path after planning, and send the change when it has been deleted."""
        call_coordinators, path = self._connection._call_coordinators, Path(barrier_path)

        async def send_after_barrier(request, *call_arguments):
            if isinstance(request, AddPartitions):
                await asyncio.to_thread(path.touch)
            while await asyncio.to_thread(path.exists):
                await asyncio.sleep(0.02)
            return await call_coordinators(request, *call_arguments)

        with mock.patch.object(self._connection, "_call_coordinators", send_after_barrier):
            return self.import_matrix(*arguments)

    def is_audit_match(self, model):
        return self.audit_version(model).is_match


def serve_calls(urls):
    with ServingClient(urls, retry_timeout=RETRY_TIMEOUT) as client:
        for name, arguments, options in map(json.loads, sys.stdin):
            try:
                reply = None, getattr(client, name)(*arguments, **options)
            except errors.DualgapError as error:
                reply = type(error).__name__, str(error)
            print(msgspec.json.encode(reply).decode(), flush=True)


if __name__ == "__main__":
    serve_calls(sys.argv[1:])
