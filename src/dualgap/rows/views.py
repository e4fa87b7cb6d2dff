"""Numba compiles a kernel again for each mixture of writable and read-only arguments."""

from typing import Any

from numpy.typing import NDArray


def view_read_only(array: NDArray[Any]) -> NDArray[Any]:
    view = array.view()
    view.flags.writeable = False
    return view
