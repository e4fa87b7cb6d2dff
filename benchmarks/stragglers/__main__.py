"""Times the main job in each straggler scenario, on a cluster whose workers run injector.py.

none: no straggler. slow: 1% of the workers are 5x slower. rotating: another 5% are 5x slower in
each round. lost: 30% are paused from round 5 until the job ends.
"""

import argparse
import statistics
import time

from dualgap import Client
from dualgap.client.jobs import create_job_options

SCENARIOS = ["none", "slow", "rotating", "lost"]


def wait_for_readmission(client: Client) -> None:
    while any(not node.is_live or node.is_suspended for node in client.get_status().nodes):
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--dataset", required=True)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    seconds: dict[str, list[float]] = {scenario: [] for scenario in arguments.scenarios}
    with Client(arguments.cluster) as client:
        for scenario in arguments.scenarios * arguments.repeats:
            wait_for_readmission(client)
            options = create_job_options(scenario, arguments.dataset, l2="10/n", timeout=300)
            client.submit_job(options)
            job = client.wait_for_job(options.job_id)
            seconds[scenario].append(job.elapsed_seconds)
            print(
                f"{scenario}: job={job.options.job_id} state={job.state} "
                f"rounds={job.round_count} seconds={job.elapsed_seconds:.1f}",
                flush=True,
            )
    for scenario, values in seconds.items():
        print(f"{scenario}: median_seconds={statistics.median(values):.1f}")


if __name__ == "__main__":
    main()
