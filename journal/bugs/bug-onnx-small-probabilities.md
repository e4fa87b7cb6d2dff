# model.onnx lost the precision of small probabilities

**Found by** a model tester, at 8ed01b67.

**Symptom.** In onnxruntime, the relative error was 1e-3 at the margin -30, and the prediction was 0 at -40.

**Cause.** Its `Sigmoid` returns multiples of 2^-53 for negative inputs, and ONNX specifies no precision.

**Fix.** The graph computes `exp(min(x, 0)) / (1 + exp(-|x|))`, like the product. That takes seven operators on one number per row.

**Test.** `test_small_probabilities_keep_their_precision`.
