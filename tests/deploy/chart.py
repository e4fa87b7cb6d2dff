"""Renders the Helm chart, and runs the commands of its pods as local processes."""

import random
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import yaml

from tests.helpers import DUALGAP_COMMAND, wait_until

REPOSITORY = Path(__file__).parents[2]
CHART = REPOSITORY / "deploy" / "helm" / "dualgap"
HELM = shutil.which("helm", path=Path(sys.executable).parent) or shutil.which("helm")
REQUIRED_VALUES = {"image": "dualgap:test", "tlsSecret": "node-tls"}
ROLES = "metadata", "coordinator", "server", "worker"
POD_HOST = re.compile(r"(ads-\w+-\d+)\.ads-nodes\.training\.svc\.cluster\.local")

requires_helm = pytest.mark.skipif(HELM is None, reason="needs helm: run `make .venv/bin/helm`")


def run_helm(arguments, values):
    return subprocess.run(
        [HELM, *arguments, CHART, "--namespace=training", "--values=-"],
        input=yaml.safe_dump(REQUIRED_VALUES | values),
        capture_output=True,
        text=True,
    )


def render_chart(values):
    """Return the objects of the release ads by their kind and name."""
    result = run_helm(["template", "ads"], values)
    assert result.returncode == 0, result.stderr
    objects = filter(None, yaml.safe_load_all(result.stdout))
    return {(item["kind"], item["metadata"]["name"]): item for item in objects}


class LocalPods:
    """Does the work of Kubernetes for the chart's StatefulSets.

    A pod's loopback address replaces its host name, 0.0.0.0 and localhost, and directories replace
    its mount paths. A deleted pod loses all volumes except its claims, and a worker its address.
    """

    def __init__(self, directory):
        self._directory = directory
        self._stateful_sets, self._processes, self._addresses = {}, {}, {}
        self._prefix = (
            f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(255)}"
        )
        self._unused_addresses = (f"{self._prefix}.{index}" for index in range(1, 255))

    def list_addresses(self):
        return [f"{self._prefix}.{index}" for index in range(1, 255)]

    def get_address(self, name):
        if name not in self._addresses:
            self._addresses[name] = next(self._unused_addresses)
        return self._addresses[name]

    def apply_objects(self, objects):
        """Delete and create pods, so that each StatefulSet has its replicas."""
        self._stateful_sets |= {
            name: item["spec"] for (kind, name), item in objects.items() if kind == "StatefulSet"
        }
        names = [
            f"{name}-{index}"
            for name, specification in self._stateful_sets.items()
            for index in range(specification["replicas"])
        ]
        self.delete_pods(self._processes.keys() - names)
        for name in names:
            if name not in self._processes:
                self.create_pod(name)

    def create_pod(self, name):
        command = self._expand_command(name, self._get_container(name)["args"])
        self._processes[name] = subprocess.Popen([*DUALGAP_COMMAND, *command])

    def delete_pods(self, names):
        """Require that each process exits cleanly within its grace period."""
        for name in names:
            self._processes[name].terminate()
        for name in names:
            pod = self._get_stateful_set(name)["template"]["spec"]
            assert self._processes[name].wait(pod["terminationGracePeriodSeconds"]) == 0, name
            self._release_pod(name)

    def kill_pods(self, names=None):
        for name in list(self._processes if names is None else names):
            self._processes[name].kill()
            self._processes[name].wait()
            self._release_pod(name)

    def run_probe(self, name, probe_name):
        assert self._processes[name].poll() is None, f"{name} has exited"
        probe = self._get_container(name)[probe_name]
        command = self._expand_command(name, probe["exec"]["command"])
        return subprocess.run(command, capture_output=True).returncode == 0

    def wait_for_probes(self, probe_name="readinessProbe"):
        for name in self._processes:
            description = f"the {probe_name} of {name}"
            wait_until(lambda n=name: self.run_probe(n, probe_name), description, timeout=300)

    def _release_pod(self, name):
        del self._processes[name]
        for volume in self._get_stateful_set(name)["template"]["spec"]["volumes"]:
            if "emptyDir" in volume:
                shutil.rmtree(self._get_volume_path(name, volume["name"]))
        if "--advertise=$(POD_IP)" in " ".join(self._get_container(name)["args"]):
            del self._addresses[name]

    def _get_stateful_set(self, name):
        return self._stateful_sets[name.rpartition("-")[0]]

    def _get_container(self, name):
        (container,) = self._get_stateful_set(name)["template"]["spec"]["containers"]
        return container

    def _get_volume_path(self, name, volume_name):
        specification = self._get_stateful_set(name)
        claims = [claim["metadata"] for claim in specification.get("volumeClaimTemplates", ())]
        volumes = [*claims, *specification["template"]["spec"]["volumes"]]
        (volume,) = (item for item in volumes if item["name"] == volume_name)
        if "secret" in volume:
            return self._directory / volume["secret"]["secretName"]
        if "hostPath" in volume:
            return Path(volume["hostPath"]["path"])
        path = self._directory / name / volume_name
        path.mkdir(parents=True, exist_ok=True)
        return path

    def _expand_command(self, name, command):
        container, address = self._get_container(name), self.get_address(name)
        fields = {
            "metadata.name": name,
            "status.podIP": address,
            "metadata.labels['topology.kubernetes.io/zone']": f"zone-{int(name[-1]) % 3}",
            "requests.cpu": str(container["resources"]["requests"]["cpu"]),
        }
        variables = {}
        for variable in container["env"]:
            (reference,) = variable["valueFrom"].values()
            variables[variable["name"]] = fields[
                reference.get("fieldPath") or reference["resource"]
            ]
        paths = {
            mount["mountPath"]: str(self._get_volume_path(name, mount["name"]))
            for mount in container["volumeMounts"]
        }

        def expand_argument(text):
            text = re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], text)
            text = POD_HOST.sub(lambda match: self.get_address(match[1]), text)
            text = re.sub(r"0\.0\.0\.0|localhost", address, text)
            return re.sub(rf"(?<![^=])({'|'.join(paths)})", lambda match: paths[match[1]], text)

        return list(map(expand_argument, command))
