"""A Client and a ModelReader of an earlier release, in a process that runs this file."""

import json
import subprocess
import sys

import msgspec

from dualgap import Client, ModelReader, create_job_options, errors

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

    def refresh_reader(self):
        self._reader.refresh_model()
        return self._reader.version, self._reader.last_error and str(self._reader.last_error)

    def predict_table(self, table):
        return self._reader.predict_table(table).tolist()

    def send_reader_requests(self, model):
        """Return the replies by request name."""
        from dualgap.protocol.api import GetClusterTag, GetVersion, ListVersions
        from dualgap.storage.blob_messages import FindBlobs, ReadExtents
        from dualgap.storage.placement import GetServerSet

        version = self.get_version(model)
        requests = GetClusterTag(), GetServerSet(), GetVersion(model, "certified")
        requests += (ListVersions(model, unreadable_version=version.version),)
        replies = {type(request).__name__: self._send_read(request) for request in requests}
        address = replies["GetServerSet"].servers[0].address
        for request in FindBlobs([version.weights]), ReadExtents([(version.weights, 0, 100)]):
            call = self._connection.network.call(address, request, RETRY_TIMEOUT)
            replies[type(request).__name__] = self._loop.run_coroutine(call)
        return replies

    def download_weights(self, model, version="certified"):
        return self.download_model(model, version).weights.tolist()

    def queue_job(self, model, dataset, **options):
        self.submit_job(create_job_options(model, dataset, model, **options))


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
