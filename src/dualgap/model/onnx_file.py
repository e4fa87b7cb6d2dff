"""model.onnx, a graph from indices and values to predictions. docs/serving.md describes it."""

from typing import BinaryIO

import msgspec
import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.model.linear_model import Model
from dualgap.runtime.fork_locks import delay_forks_during_first_call

MAX_FILE_SIZE = 2**31 - 1  # The limit of a Protocol Buffers message.
BYTES_PER_WEIGHT = 16
MAX_GRAPH_SIZE = 2**12  # Without the weights and the metadata.
# Version 4 of ai.onnx.ml is the first whose LabelEncoder has float64 values.
IR_VERSION, OPERATOR_SETS = 9, {"": 19, "ai.onnx.ml": 4}
# exp(min(x, 0)) / (1 + exp(-|x|)). The Sigmoid of onnxruntime rounds to multiples of 2^-53.
SIGMOID_NODES = (
    ("Min", ["margins", "zero"], ["negative_parts"]),
    ("Exp", ["negative_parts"], ["numerators"]),
    ("Abs", ["margins"], ["magnitudes"]),
    ("Neg", ["magnitudes"], ["exponents"]),
    ("Exp", ["exponents"], ["odds"]),
    ("Add", ["odds", "one"], ["denominators"]),
    ("Div", ["numerators", "denominators"], ["predictions"]),
)


@delay_forks_during_first_call
def write_model(stream: BinaryIO, model: Model) -> None:
    from onnx import TensorProto, helper, numpy_helper

    metadata, nonzero_count = (
        msgspec.json.encode(model.metadata),
        model.sparse_weights.nonzero_count,
    )
    if (size := BYTES_PER_WEIGHT * nonzero_count + len(metadata) + MAX_GRAPH_SIZE) > MAX_FILE_SIZE:
        raise InvalidInputError(
            f"the model's {nonzero_count} nonzero weights need {size} bytes, but an ONNX file "
            f"holds at most {MAX_FILE_SIZE}; write a .sparse file, or train with a larger --l1"
        )
    # The entry for -1 changes no prediction, and keeps the table from being empty.
    batches = (np.array([-1]), np.zeros(1)), *model.sparse_weights.iterate_batches()
    features, weights = map(np.concatenate, zip(*batches, strict=True))
    del batches
    inputs = [
        helper.make_tensor_value_info("indices", TensorProto.INT64, ["rows", "entries"]),
        helper.make_tensor_value_info("values", TensorProto.DOUBLE, ["rows", "entries"]),
    ]
    terms = ["sums", "intercept"]
    if model.metadata.specification.offset_column:
        inputs.append(helper.make_tensor_value_info("offsets", TensorProto.DOUBLE, ["rows"]))
        terms.append("offsets")
    constants = {"axes": np.array([1]), "intercept": np.array(model.intercept, np.float64)}
    link_nodes = [helper.make_node("Identity", ["margins"], ["predictions"])]
    if model.metadata.objective.has_probabilities:
        constants |= {"zero": np.array(0.0), "one": np.array(1.0)}
        link_nodes = [helper.make_node(*node) for node in SIGMOID_NODES]
    nodes = [
        helper.make_node(
            "LabelEncoder",
            ["indices"],
            ["weights"],
            domain="ai.onnx.ml",
            keys_tensor=numpy_helper.from_array(features),
            values_tensor=numpy_helper.from_array(weights),
            default_tensor=numpy_helper.from_array(np.zeros(1)),
        ),
        helper.make_node("Mul", ["weights", "values"], ["products"]),
        helper.make_node("ReduceSum", ["products", "axes"], ["sums"], keepdims=0),
        helper.make_node("Sum", terms, ["margins"]),
        *link_nodes,
    ]
    graph = helper.make_graph(
        nodes,
        model.metadata.model,
        inputs,
        [helper.make_tensor_value_info("predictions", TensorProto.DOUBLE, ["rows"])],
        [numpy_helper.from_array(value, name) for name, value in constants.items()],
    )
    message = helper.make_model(
        graph,
        ir_version=IR_VERSION,
        opset_imports=[helper.make_opsetid(*item) for item in OPERATOR_SETS.items()],
        producer_name="dualgap",
        model_version=model.metadata.version,
    )
    helper.set_model_props(message, {"metadata": metadata.decode()})
    stream.write(message.SerializeToString())
