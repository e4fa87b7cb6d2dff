# Hashing version 4 is checked from its page alone

**Problem.** The earlier property test compared the product with a Python copy of its rule, on text and four kinds of typed values. It could not show that the page
suffices for a scorer in another language, and it missed U+FEFF in a file's first cell.

**Method.** Three checks were written from `docs/hashing.md` before the implementation existed.

- `examples/FeatureHasher.java` reproduced the page's 11 vectors on its first run. It computed the features in `examples/hashing_cases.json`, so the product is compared with values that it did not produce.
- `test_key_properties.py` draws columns of each Arrow type that pyarrow can construct, and of each pandas dtype. It trains on Parquet and on CSV from four writers, and scores through every
  interface. It needs no copy of the rule: margins must agree, and be equal exactly for equal values. With version 3 it fails, among others on U+FEFF, UUIDs and all nested types.
- Once, 4,816 texts from grammars of numbers, times and words were hashed under seven types by the Java class, `predict_row`, `predict_table` and the CSV reader, without a difference.

**Found in the page.** The periods and intervals of pandas would have been hashed as the integers that store them. A typed infinity and the text `inf` had different keys. A crossed numeric
column would have given a constant feature.

**Found in the implementation,** by single probes. The directory `hour=03` was trained as 3, but the cell `03` was then scored as a string. The text `1.152921504606847e+18`, which pandas
writes for a large id beside a null, was accepted with another key than the id. A tensor with a permutation could not be read. All three are fixed. `predict_row` still reads `1_000` as a
number, which a table refuses, and both read a NumPy duration in nanoseconds as one.

**Size.** The aim was 50 lines of Java. It has 64 without imports and comments, some of them long, and takes XXH64 from lz4-java; about 15 parse text into timestamps, floats and integers.
It does not refuse cells of a conflicting type, flatten structs or parse JSON.

**Not covered.** pyarrow converts `bool8` to integers for pandas, and a period or a union to a number in `to_pylist`, so those paths lose the type before the product sees it.
