"""Measure the latency and refusals of version reads, and what readers cost training.

    python -m benchmarks.readers
        Everything, on a temporary local etcd cluster, including failures of the leader.
    python -m benchmarks.readers --cluster URL,URL,URL --model NAME [--dataset NAME]
        Reads of an existing certified model, also while every reader downloads its weights. With
        --dataset, also reads of a temporary model during its training, and the slowdown.

Readers send on a fixed schedule, whether or not earlier reads have returned, so a stall counts for
every read that it delays. Downloads run in another process than version reads. Readers use the last
--reader-cores available cores, as if they ran on other machines.
"""

import argparse
import asyncio
import contextlib
import gc
import multiprocessing
import os
import secrets
import signal
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import aiohttp
import numpy as np
import psutil
import uvloop

from benchmarks.measurements import get_cpu_seconds, print_result
from dualgap import Client, LocalCluster
from dualgap.protocol.records import JobOptions
from dualgap.transport.tls import load_tls

REQUEST_TIMEOUT = 120.0
RETRY_DELAY_SECONDS = 0.1
# This takes about three times the rounds of the default gap.
TRAINING_GAP = 1e-6


@dataclass(frozen=True)
class Workload:
    """With poll_seconds=None, each reader downloads the certified weights back to back."""

    urls: tuple[str, ...]
    model: str
    reader_count: int
    tls_directory: Path | None
    poll_seconds: float | None
    cores: tuple[int, ...]


class Sample(NamedTuple):
    """One read. seconds includes its attempts on other coordinators after a failure."""

    seconds: float
    refusal_count: int
    error_count: int
    byte_count: int | None


async def send_read(session: aiohttp.ClientSession, urls: list[str], path: str) -> Sample:
    """Try each coordinator at most once, and move the one that answers to the front of urls."""
    start_time, refusal_count, error_count = time.perf_counter(), 0, 0
    for url in tuple(urls):
        try:
            async with session.get(url + path) as response:
                byte_count = sum([len(chunk) async for chunk in response.content.iter_any()])
        except (aiohttp.ClientError, TimeoutError):
            error_count += 1
            continue
        if response.status == 200:
            urls.insert(0, urls.pop(urls.index(url)))
            return Sample(time.perf_counter() - start_time, refusal_count, error_count, byte_count)
        refusal_count += response.status == 503
        error_count += response.status != 503
    return Sample(time.perf_counter() - start_time, refusal_count, error_count, None)


async def collect_samples(workload: Workload, pipe: Connection) -> list[Sample]:
    """Report the start on pipe, and read until a message arrives on it."""
    tls = load_tls(workload.tls_directory).client if workload.tls_directory else True
    versions_path = f"/v1/models/{workload.model}/versions"
    samples: list[Sample] = []
    stop_request = asyncio.create_task(asyncio.to_thread(pipe.recv))

    async def run_reader(index: int) -> None:
        offset = index % len(workload.urls)
        urls = list(workload.urls[offset:] + workload.urls[:offset])
        connector, timeout = aiohttp.TCPConnector(ssl=tls), aiohttp.ClientTimeout(REQUEST_TIMEOUT)

        async def record_read(selector: str) -> None:
            samples.append(await send_read(session, urls, f"{versions_path}/{selector}"))
            if samples[-1].byte_count is None:
                await asyncio.sleep(RETRY_DELAY_SECONDS)

        async with (
            aiohttp.ClientSession(connector=connector, timeout=timeout) as session,
            asyncio.TaskGroup() as reads,
        ):
            await asyncio.sleep((workload.poll_seconds or 0) * index / workload.reader_count)
            while not stop_request.done():
                if workload.poll_seconds is None:
                    await record_read("certified/weights")
                else:
                    reads.create_task(record_read("latest"))
                    await asyncio.sleep(workload.poll_seconds)

    pipe.send(None)
    await asyncio.gather(*map(run_reader, range(workload.reader_count)))
    return samples


def run_reader_process(workload: Workload, pipe: Connection) -> list[Sample]:
    # A full collection of the imported modules would pause all readers at once for 40 to 60 ms.
    gc.freeze()
    os.sched_setaffinity(0, workload.cores)
    with pipe:
        return uvloop.run(collect_samples(workload, pipe))


@contextlib.contextmanager
def run_readers(workload: Workload) -> Iterator[list[Sample]]:
    """Run workload in another process. The yielded list is filled when the context exits."""
    context = multiprocessing.get_context("spawn")
    pipe, child_pipe = context.Pipe()
    samples: list[Sample] = []
    with ProcessPoolExecutor(1, context) as executor, pipe, child_pipe:
        result = executor.submit(run_reader_process, workload, child_pipe)
        try:
            while not pipe.poll(RETRY_DELAY_SECONDS):
                if result.done():
                    result.result()
            yield samples
        finally:
            pipe.send(None)
        samples.extend(result.result())


def print_samples(name: str, samples: list[Sample], **fields: object) -> None:
    percentiles = 1000 * np.percentile([sample.seconds for sample in samples], [50, 99, 100])
    fields = {
        "count": len(samples),
        **dict(zip(("p50_ms", "p99_ms", "max_ms"), percentiles, strict=True)),
        "refusals": sum(sample.refusal_count for sample in samples),
        "errors": sum(sample.error_count for sample in samples),
        "unanswered": sum(sample.byte_count is None for sample in samples),
        **fields,
    }
    print_result(name, fields)


def measure_idle_reads(workload: Workload, seconds: float, cluster: LocalCluster | None) -> None:
    with run_readers(workload) as samples:
        initial_seconds = get_cpu_seconds(cluster) if cluster else {}
        time.sleep(seconds)
        final_seconds = get_cpu_seconds(cluster) if cluster else {}
    cores = {
        f"{role}_cores": (cpu_seconds - initial_seconds[role]) / seconds
        for role, cpu_seconds in final_seconds.items()
    }
    print_samples("idle", samples, poll_seconds=workload.poll_seconds, **cores)


def measure_downloads(workload: Workload, seconds: float) -> None:
    with run_readers(replace(workload, poll_seconds=None)) as downloads:
        start_time = time.perf_counter()
        with run_readers(workload) as samples:
            time.sleep(seconds)
    byte_count = sum(sample.byte_count or 0 for sample in downloads)
    rate = byte_count / 1e6 / (time.perf_counter() - start_time)
    print_samples("during_downloads", samples, poll_seconds=workload.poll_seconds)
    print_samples("downloads", downloads, megabytes_per_second=round(rate))


def train_model(client: Client, model: str, dataset: str) -> tuple[float, int]:
    """Return the time from submission to the certificate, and the number of rounds."""
    job = client.get_job(client.train_model(model, dataset, l2="10/n", gap=TRAINING_GAP).job).job
    return job.elapsed_seconds, job.round_count


def measure_training(client: Client, workloads: list[Workload], dataset: str, repeats: int) -> None:
    """Alternate jobs without readers and jobs with each workload."""
    model = f"readers-benchmark-{secrets.token_hex(4)}"
    train_model(client, model, dataset)  # Fills the workers' caches.
    runs: dict[Workload | None, list[tuple[float, int]]] = {key: [] for key in [None, *workloads]}
    samples: dict[Workload, list[Sample]] = {workload: [] for workload in workloads}
    for _ in range(repeats):
        runs[None].append(train_model(client, model, dataset))
        for workload in workloads:
            with run_readers(replace(workload, model=model)) as new_samples:
                runs[workload].append(train_model(client, model, dataset))
            samples[workload] += new_samples
    client.delete_model(model)
    medians = {key: statistics.median(seconds for seconds, _ in runs[key]) for key in runs}
    texts = {key: ",".join(f"{run[0]:.2f}s/{run[1]}" for run in runs[key]) for key in runs}
    print(f"training_without_readers seconds/rounds={texts[None]}")
    for workload in workloads:
        fields = {
            "poll_seconds": workload.poll_seconds,
            "seconds/rounds": texts[workload],
            "median_slowdown": f"{medians[workload] / medians[None] - 1:+.1%}",
        }
        print_samples("during_training", samples[workload], **fields)


def measure_leader_failures(
    cluster: LocalCluster, client: Client, workload: Workload, dataset: str, seconds: float
) -> None:
    """Read for seconds from the fault on, while a job that converges too slowly to end runs."""
    options = JobOptions("failover", workload.model, (dataset,), gap=1e-15, method="cocoa+")
    client.submit_job(options)
    for name, fault_signal in (("leader_kill", signal.SIGKILL), ("leader_pause", signal.SIGSTOP)):
        time.sleep(seconds / 2)
        leader_id = client.get_status().leader
        leader = next(node for node in cluster.nodes if node.node_id == leader_id)
        # Reads from a paused coordinator would only measure the reader's timeout.
        followers = tuple(url for url in workload.urls if url != leader.url)
        urls = followers if fault_signal == signal.SIGSTOP else workload.urls
        with run_readers(replace(workload, urls=urls)) as samples:
            os.kill(leader.pid, fault_signal)
            time.sleep(seconds)
        print_samples(name, samples, poll_seconds=workload.poll_seconds)
        cluster.restart_nodes([leader_id])
        cluster.wait_until_ready()
    job = client.cancel_job(options.job_id)
    assert job.state == "cancelled", f"the job ended during the measurement: {job.reason}"


def import_generated_rows(client: Client, dataset: str, arguments: argparse.Namespace) -> None:
    from dualgap.synthetic.generator import GeneratorSettings, generate_partition

    settings = GeneratorSettings(arguments.rows, arguments.features, arguments.workers)
    partitions = {
        f"part-{index}": generate_partition(settings, index) for index in range(arguments.workers)
    }
    client.import_rows(dataset, partitions, arguments.features)


def reserve_worker_cores(cluster: LocalCluster, cores: list[int], count: int) -> None:
    """Separate the workers from all other nodes, as a cluster of several machines does."""
    for node in cluster.nodes:
        parent = psutil.Process(node.pid)
        for process in [parent, *parent.children()]:
            for thread in process.threads():
                os.sched_setaffinity(
                    thread.id, cores[:count] if node.role == "worker" else cores[count:]
                )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cluster", help="comma-separated URLs of running coordinators")
    parser.add_argument("--model", default="clicks")
    parser.add_argument("--dataset")
    parser.add_argument("--tls-directory", type=Path)
    parser.add_argument("--readers", type=int, default=100)
    parser.add_argument("--poll-seconds", type=float, nargs="+", default=[1.0, 0.1])
    parser.add_argument("--seconds", type=float, default=10.0, help="duration of a measurement")
    parser.add_argument("--repeats", type=int, default=5, help="jobs for each poll interval")
    parser.add_argument("--reader-cores", type=int, default=1)
    local_options = parser.add_argument_group("without --cluster")
    local_options.add_argument("--workers", type=int, default=16)
    local_options.add_argument(
        "--worker-cores", type=int, help="reserve this many cores for the workers"
    )
    local_options.add_argument("--rows", type=int, default=4_000_000)
    local_options.add_argument("--features", type=int, default=50_000)
    return parser.parse_args()


def run_benchmark(arguments: argparse.Namespace) -> None:
    model, dataset, tls_directory = arguments.model, arguments.dataset, arguments.tls_directory
    cores = sorted(os.sched_getaffinity(0))
    cores, reader_cores = cores[: -arguments.reader_cores], tuple(cores[-arguments.reader_cores :])
    os.sched_setaffinity(0, cores or reader_cores)
    with contextlib.ExitStack() as stack:
        cluster = None
        if not arguments.cluster:
            cluster = stack.enter_context(
                LocalCluster.start(
                    None, arguments.workers, metadata="etcd", tls_directory=tls_directory
                )
            )
        urls = (
            cluster.urls if cluster else [url.rstrip("/") for url in arguments.cluster.split(",")]
        )
        client = stack.enter_context(Client(urls, tls_directory=tls_directory))
        if cluster:
            dataset = "generated"
            import_generated_rows(client, dataset, arguments)
            if arguments.worker_cores:
                reserve_worker_cores(cluster, cores, arguments.worker_cores)
            client.train_model(model, dataset, l2="10/n")
        client.get_version(model)  # Refuses a model without a certified version.
        workloads = [
            Workload(
                tuple(urls), model, arguments.readers, tls_directory, poll_seconds, reader_cores
            )
            for poll_seconds in sorted(arguments.poll_seconds, reverse=True)
        ]
        for workload in workloads:
            measure_idle_reads(workload, arguments.seconds, cluster)
        measure_downloads(workloads[-1], arguments.seconds)
        if dataset and arguments.repeats:
            measure_training(client, workloads, dataset, arguments.repeats)
        if cluster:
            measure_leader_failures(cluster, client, workloads[-1], dataset, arguments.seconds)


if __name__ == "__main__":
    run_benchmark(parse_arguments())
