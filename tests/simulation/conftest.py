import pytest
from threadpoolctl import threadpool_limits


@pytest.fixture(autouse=True, scope="module")
def limit_blas_threads():
    """On matrices this small, BLAS threads only consume the cores of other tests."""
    with threadpool_limits(1):
        yield
