"""The chart's rendered objects, and their agreement with the Dockerfile and the manual."""

import re

import pytest
import yaml

import dualgap
from dualgap.cluster.node_process import WORKER_SHUTDOWN_TIMEOUT_SECONDS
from tests.deploy.chart import CHART, REPOSITORY, ROLES, render_chart, requires_helm, run_helm

pytestmark = requires_helm
MANUAL = (REPOSITORY / "docs" / "containers.md").read_text()
MANUAL_VALUES = yaml.safe_load(re.search(r"```yaml\n(.*?)```", MANUAL, re.DOTALL)[1])


def get_pod(objects, role):
    return objects["StatefulSet", f"ads-{role}"]["spec"]["template"]["spec"]


@pytest.mark.parametrize("values", [{}, MANUAL_VALUES, {"stopped": True}])
def test_chart_passes_the_linter(values):
    result = run_helm(["lint", "--strict"], values)
    assert result.returncode == 0, result.stdout + result.stderr


def test_chart_has_the_version_of_the_package():
    assert dualgap.__version__.startswith(
        yaml.safe_load((CHART / "Chart.yaml").read_text())["version"]
    )


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"image": ""}, "image"),
        ({"tlsSecret": ""}, "tlsSecret"),
        ({"metadata": {"replicas": 4}}, "replicas"),
        ({"server": {"replicas": 2}}, "replicas"),
        ({"server": {"replicas": None}}, "replicas"),
        ({"server": {"storage": None}}, "storage"),
        ({"worker": {"replica": 2}}, "replica"),
        ({"workers": {"replicas": 2}}, "workers"),
        ({"worker": {"cacheVolume": {"emptyDir": {"sizeLimit": "50Gi"}}}}, "sizeLimit"),
    ],
)
def test_invalid_value_is_refused_by_name(values, message):
    result = run_helm(["template", "ads"], values)
    assert result.returncode and message in result.stderr


@pytest.mark.parametrize(
    ("resources", "expected_limit"),
    [
        ({}, "8Gi"),
        ({"requests": {"memory": "16Gi"}}, "16Gi"),
        ({"limits": {"memory": "9Gi"}}, "9Gi"),
    ],
)
def test_memory_limit_of_a_server_defaults_to_its_request(resources, expected_limit):
    (container,) = get_pod(render_chart({"server": {"resources": resources}}), "server")[
        "containers"
    ]
    assert container["resources"]["limits"] == {"memory": expected_limit}


def test_memory_limit_of_a_worker_follows_its_request():
    objects = render_chart({"worker": {"resources": {"requests": {"memory": "64Gi"}}}})
    assert get_pod(objects, "worker")["containers"][0]["resources"]["limits"] == {"memory": "64Gi"}


@pytest.mark.parametrize(
    ("resources", "has_thread_count"),
    [
        ({}, True),
        ({"requests": {"cpu": None}, "limits": {"cpu": 4}}, True),
        ({"requests": {"cpu": None}}, False),
        ({"requests": None}, False),
        (None, False),
    ],
)
def test_worker_without_requested_cores_uses_its_default_threads(resources, has_thread_count):
    (container,) = get_pod(render_chart({"worker": {"resources": resources}}), "worker")[
        "containers"
    ]
    assert ("--threads=$(REQUESTED_CORES)" in container["args"]) == has_thread_count


def test_budgets_and_services_select_their_pods():
    objects = render_chart({"server": {"podLabels": {"app.kubernetes.io/component": "worker"}}})

    def select_roles(selector):
        templates = {
            role: objects["StatefulSet", f"ads-{role}"]["spec"]["template"] for role in ROLES
        }
        return tuple(
            role
            for role in ROLES
            if selector.items() <= templates[role]["metadata"]["labels"].items()
        )

    for role in ROLES:
        budget = objects["PodDisruptionBudget", f"ads-{role}"]["spec"]
        assert select_roles(budget["selector"]["matchLabels"]) == (role,)
        assert budget["maxUnavailable"] == ("25%" if role == "worker" else 1)
    assert select_roles(objects["Service", "ads-nodes"]["spec"]["selector"]) == ROLES
    assert select_roles(objects["Service", "ads-api"]["spec"]["selector"]) == ("coordinator",)


def test_only_workers_run_on_spot_instances_and_have_no_claim():
    objects = render_chart(MANUAL_VALUES)
    for role in ROLES:
        has_claim = "volumeClaimTemplates" in objects["StatefulSet", f"ads-{role}"]["spec"]
        assert ("tolerations" in get_pod(objects, role)) == (role == "worker") == (not has_claim)
    assert (
        get_pod(objects, "worker")["terminationGracePeriodSeconds"]
        > WORKER_SHUTDOWN_TIMEOUT_SECONDS
    )


def test_worker_count_can_be_left_to_an_autoscaler():
    objects = render_chart({"worker": {"replicas": None}})
    assert "replicas" not in objects["StatefulSet", "ads-worker"]["spec"]


def test_pods_run_as_the_user_of_the_image_and_keep_its_entry_point():
    user = re.search(r"^USER (\d+):", (REPOSITORY / "Dockerfile").read_text(), re.MULTILINE)[1]
    objects = render_chart({})
    for role in ROLES:
        pod = get_pod(objects, role)
        assert pod["securityContext"]["runAsUser"] == pod["securityContext"]["fsGroup"] == int(user)
        assert "command" not in pod["containers"][0]
