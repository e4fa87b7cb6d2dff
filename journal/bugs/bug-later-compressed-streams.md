# Later streams of an xz or bzip2 file were lost or crashed the parser

**Found by** an independent model tester of imports.

**Symptom.** Of three xz streams with padding, or with a corrupt second one, only the first was imported, with status 0.
An empty bzip2 stream gave a traceback.

**Cause.** `lzma.LZMAFile` takes any error at the start of a later stream for trailing garbage. pyarrow fails on an
empty bzip2 stream.

**Fix.** `formats/decompression.py` runs the standard decompressors of both codecs, and accepts only null bytes between
streams. pyarrow already handles the other three codecs correctly.

**Test.** `test_all_streams_are_read` and `test_damaged_later_stream_is_refused`, for all five codecs.

**Cost.** Bytes other than padding after the last xz stream are refused. The speed of bzip2 through the standard library
was not measured.
