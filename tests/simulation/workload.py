"""What users do during a simulation. Each activity is finite, so that it must finish."""

import asyncio
import contextlib
import itertools

from msgspec.structs import replace

from dualgap.errors import DualgapError, UnavailableError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions, Version
from dualgap.runtime.concurrency import gather_results
from dualgap.storage.blob_client import BlobClient
from tests.simulation.client import CALL_TIMEOUT, RETRY_SECONDS
from tests.simulation.datasets import (
    HALF_LIFE_HOURS,
    HOLDOUT_HOURS,
    HOURS,
    LOG_HOURS,
    SMALL_IDENTITIES,
    WINDOW_HOURS,
    create_specification,
    encode_partition,
)

MODELS = ("staging", "production")
DATASETS = ("window", "scratch")
PENALTIES = ((None, "10/n"), (None, "2/n"), ("1/n", "5/n"), ("3/n", None))
MARKET_CHOICES = (None, ("us",), ("de",), ("se",), ("de", "se"))
LOG_WINDOW_HOURS = 3
# A read that is sent to a paused coordinator must still be open when the coordinator resumes.
READ_TIMEOUT = 10.0
PROBE_SECONDS = 0.25


class Workload:
    def __init__(self, cluster, history, client):
        self._cluster = cluster
        self._scenario = cluster.scenario
        self._random = cluster.random
        self._history = history
        self._client = client
        self._counter = itertools.count()

    async def run_activities(self):
        await self._import_partitions(DATASETS[0], self._scenario.initial_partitions)
        activities = {
            "train": self._train_models,
            "edit_datasets": self._edit_datasets,
            "race_jobs": self._race_jobs,
            "edit_models": self._edit_models,
            "delay_submission": self._delay_submission,
            "configure_models": self._configure_models,
            "slide_window": self._slide_window,
            "train_small_model": self._train_small_model,
            "train_selections": self._train_selections,
        }
        await gather_results(activities[name]() for name in self._scenario.activities)

    async def poll_coordinator(self, address):
        """Read from one coordinator until cancelled. A read does not wait for earlier ones."""
        async with asyncio.TaskGroup() as reads:
            while True:
                await asyncio.sleep(self._random.expovariate(1 / self._scenario.read_seconds))
                reads.create_task(self._read_state(address))

    async def probe_deposed_leaders(self):
        """While several coordinators act as the leader, send a read and a change to each.

        Otherwise a deposed leader's state is rarely outdated, because the activities wait for it.
        """
        async with asyncio.TaskGroup() as requests:
            while True:
                await asyncio.sleep(PROBE_SECONDS)
                leaders = self._cluster.list_leaders()
                for machine in leaders if len(leaders) > 1 else ():
                    requests.create_task(self._probe_leader(machine.address))

    async def _probe_leader(self, address):
        """The refusal of a change is committed too, and CountResponses observes it."""
        with contextlib.suppress(UnavailableError):
            await self._client.call_coordinator(api.CountResponses(), address, READ_TIMEOUT)
            request = self._client.open_request(api.DeleteDataset("absent"))
            await self._client.call_coordinator(request, address)

    async def _read_state(self, address):
        random = self._random
        selector = random.choice(["latest", "latest", "certified", str(random.randint(1, 8))])
        request = api.GetVersion(MODELS[random.random() < 0.2], selector)
        if random.random() < 0.2:
            request = random.choice([api.ListDatasets(), api.ListJobs()])
        with contextlib.suppress(UnavailableError):
            reply = await self._client.call_coordinator(request, address, READ_TIMEOUT)
            if isinstance(reply, Version) and random.random() < 0.1:
                server = random.choice(self._cluster.list_machines("server"))
                await self._client.download_version(server.address, reply)

    async def _wait_random_time(self):
        """Wait for up to a few rounds."""
        await asyncio.sleep(100 * self._scenario.latency_seconds * self._random.random() ** 2)

    async def _import_partitions(self, dataset, identities, expiry=None):
        """Write and commit partitions. Each failure starts again with a new lease."""
        client, blobs = self._client, BlobClient(self._client.network)
        encoded = [encode_partition(identity) for identity in identities]
        partitions = tuple(item.partition for item in encoded)
        specification = create_specification(identities[0])
        while True:
            lease_id = f"lease-{next(self._counter)}"
            lease = await client.send_request(api.OpenImport(lease_id))
            blobs.server_set, write_sequence = lease.server_set, lease.write_sequence
            request = api.AddPartitions(
                dataset, specification, partitions, write_sequence, expiry=expiry
            )
            try:
                write_segment = self._random.choice([blobs.put_blob, blobs.relay_blob])
                await gather_results(
                    item.write_blobs(blobs, write_sequence, CALL_TIMEOUT, write_segment)
                    for item in encoded
                )
                await client.send_change(request, is_repeated=False)
                return
            except UnavailableError:
                await asyncio.sleep(RETRY_SECONDS)
            finally:
                with contextlib.suppress(UnavailableError):
                    await client.call_coordinator(api.CloseImport(lease_id), timeout=RETRY_SECONDS)

    async def _edit_datasets(self):
        random = self._random
        for _ in range(random.randint(2, 5)):
            await self._wait_random_time()
            dataset, identities = random.choice(DATASETS), (random.choice(SMALL_IDENTITIES),)
            if random.random() < 0.6:
                is_whole = dataset == "scratch" and random.random() < 0.5
                request = api.DeleteDataset(dataset, None if is_whole else identities)
                await self._client.send_change(request)
                await self._wait_random_time()
            if random.random() < 0.8:
                await self._import_partitions(dataset, identities)

    def _create_options(self, model):
        random, scenario = self._random, self._scenario
        l1, l2 = random.choice(PENALTIES)
        return JobOptions(
            job_id=f"job-{next(self._counter)}",
            model=model,
            datasets=DATASETS[:1],
            loss=scenario.loss,
            l1=l1,
            l2=l2,
            fit_intercept=random.random() < 0.8,
            gap=scenario.target_gap,
            max_rounds=scenario.max_rounds,
            timeout=scenario.job_timeout,
            method=random.choices(scenario.methods)[0],
            warm_start=random.random() < 0.7,
        )

    async def _run_job(self, options):
        job = await self._client.send_change(api.SubmitJob(options))
        while not isinstance(job, DualgapError) and job.is_active:
            request = api.GetJob(options.job_id, job.round_count + 3, CALL_TIMEOUT / 2)
            job = (await self._client.send_request(request)).job

    async def _train_models(self):
        for _ in range(self._scenario.job_count):
            await self._run_job(self._create_options("staging"))
            if self._random.random() < 0.5:
                request = api.PromoteVersion("production", "staging", "certified")
                await self._client.send_change(request)

    async def _train_small_model(self):
        """Train a model of its own, and then start warm from it, on the same or on other rows."""
        random, model = self._random, f"small-{next(self._counter)}"
        datasets = DATASETS[:1]
        if random.random() < 0.5:
            await self._import_partitions(model, self._scenario.initial_partitions[-1:])
            datasets = (model,)
        for _ in range(2):
            options, priority = self._create_options(model), random.choice([0, 0, 0, 0, 1, -1])
            await self._run_job(replace(options, datasets=datasets, priority=priority))

    async def _slide_window(self):
        """Each warm start adds a partition, subtracts one, and both adds and subtracts another."""
        identities, options = tuple(HOURS), self._create_options("hourly")
        options = replace(
            options, datasets=("hours",), half_life=f"{HALF_LIFE_HOURS}h", warm_start=True
        )
        for start in range(len(identities) - WINDOW_HOURS + 1):
            window = identities[start : start + WINDOW_HOURS]
            expiry = 3600 * HOURS[window[0]], 3600 * WINDOW_HOURS, {}
            await self._import_partitions("hours", window[-1:] if start else window, expiry)
            if start:
                await self._client.send_change(api.DeleteDataset("hours", (identities[start - 1],)))
            await self._run_job(replace(options, job_id=f"job-{next(self._counter)}"))

    async def _import_window(self, dataset, hours, identities):
        """Import identities into a window of LOG_WINDOW_HOURS that ends with the last of them."""
        min_hour = hours[identities[-1]] - LOG_WINDOW_HOURS + 1
        expiry = 3600 * min_hour, 3600 * LOG_WINDOW_HOURS, {}
        await self._import_partitions(dataset, identities, expiry)

    async def _train_selections(self):
        """Several models select rows and penalties, while the window of their dataset slides."""
        identities = tuple(LOG_HOURS)

        async def slide_window():
            for expired, added in zip(identities, identities[LOG_WINDOW_HOURS:], strict=False):
                for _ in range(3):
                    await self._wait_random_time()
                await self._client.send_change(api.DeleteDataset("logs", (expired,)))
                await self._import_window("logs", LOG_HOURS, (added,))

        await self._import_window("logs", LOG_HOURS, identities[:LOG_WINDOW_HOURS])
        await self._import_window("holdout", HOLDOUT_HOURS, tuple(HOLDOUT_HOURS))
        models = [self._train_selection() for _ in range(self._random.randint(1, 3))]
        await gather_results([slide_window(), *models])

    async def _train_selection(self):
        """Most jobs of the model repeat its conditions, and so inherit its selected rows."""
        random, model = self._random, f"selection-{next(self._counter)}"
        label_column = random.choice([None, None, "conversion"])
        half_life = random.choice([None, f"{HALF_LIFE_HOURS}h"])
        markets = random.choice(MARKET_CHOICES)
        for _ in range(random.randint(2, 3)):
            await self._wait_random_time()
            markets = random.choice(MARKET_CHOICES) if random.random() < 0.2 else markets
            options = replace(
                self._create_options(model),
                datasets=("logs",),
                label_column=label_column,
                where={"market": markets} if markets else {},
                half_life=half_life,
                priority=random.choice([0, 0, 0, 0, 1, -1]),
            )
            if random.random() < 0.4:
                path = ("30/n", "10/n", "3/n")[: random.randint(2, 3)]
                options = replace(options, l2=None, l2_path=path, validation_dataset="holdout")
            await self._run_job(options)
            if random.random() < 0.1:
                await self._client.send_change(api.DeleteModel(model))

    async def delete_everything(self):
        state = self._history.states[-1]
        for model in state.root.models:
            await self._client.send_change(api.DeleteModel(model))
        for dataset in state.datasets:
            await self._client.send_change(api.DeleteDataset(dataset, None))

    async def _race_jobs(self):
        """Submit one job twice at the same time, and cancel it or another job."""
        options = self._create_options(self._random.choice(MODELS))

        async def cancel_job():
            await self._wait_random_time()
            jobs = await self._client.send_request(api.ListJobs())
            job_ids = [options.job_id, *(job.options.job_id for job in jobs if job.is_active)]
            await self._client.send_change(api.CancelJob(self._random.choice(job_ids)))

        await self._wait_random_time()
        await gather_results([self._run_job(options), self._run_job(options), cancel_job()])

    async def _delay_submission(self):
        """Deliver a submission only after a later job of its model has ended or was refused."""
        client, model = self._client, self._random.choice(MODELS)
        await self._wait_random_time()
        request = client.open_request(api.SubmitJob(self._create_options(model)))
        await self._run_job(self._create_options(model))
        await client.send_request(request)
        self._history.open_requests.remove(request)
        await client.send_change(api.CancelJob(request.options.job_id))

    async def _configure_models(self):
        """Release versions to a model with changing settings, and roll it back."""
        random, model = self._random, "production"
        for _ in range(3):
            await self._run_job(self._create_options("release"))
            for request in (
                api.PromoteVersion(model, "release", "certified"),
                api.ConfigureModel(model, random.choice([None, True, False]), random.randint(2, 3)),
            ):
                await self._client.send_change(request)
        await self._client.send_change(api.PromoteVersion(model, model, str(random.randint(1, 2))))
        await self._run_job(self._create_options(model))

    async def _edit_models(self):
        for _ in range(3):
            await self._wait_random_time()
            await self._wait_random_time()
            model, source = self._random.sample(MODELS, 2)
            requests = [api.PromoteVersion(model, source, "certified"), api.DeleteModel(model)]
            await self._client.send_change(self._random.choice(requests))
