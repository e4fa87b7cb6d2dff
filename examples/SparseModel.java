import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.*;
import java.io.*;
import java.nio.*;
import java.util.*;
import java.util.stream.*;
import java.util.zip.*;

/** An immutable model from the sparse file of docs/model-file.md. It scores raw rows of hashing version 4. */
public final class SparseModel {
    record Objective(String loss) {}
    record Metadata(long version, Objective objective, RowFlattener.Specification specification) {}
    static final Gson GSON = RowFlattener.GSON;
    static final int LEVEL_COUNT = 7, ESCAPE_CODE = 0xFE00, CHUNK_LENGTH = 1 << 16;

    final Metadata metadata;
    final RowFlattener flattener;
    final FeatureHasher hasher;
    final int featureCount;
    final double intercept;
    /** A rank is the number of bits in the previous bitmaps of the level. */
    final int[][] bitmaps = new int[LEVEL_COUNT][], ranks = new int[LEVEL_COUNT][];
    final char[] codes;
    final int[] escapeIndices;
    final double[] exceptions;

    public SparseModel(InputStream source) throws IOException {
        var stream = new CheckedInputStream(new BufferedInputStream(source), new CRC32());
        if (!Arrays.equals(readBytes(stream, 8).array(), "DGSPARSE".getBytes(UTF_8))) throw new IOException("the file does not start with DGSPARSE");
        ByteBuffer header = readBytes(stream, 20);
        if (header.getInt() > 4) throw new IOException("format_version is above 4");
        featureCount = header.getInt();
        metadata = GSON.fromJson(new String(readBytes(stream, header.getInt()).array(), UTF_8), Metadata.class);
        intercept = header.getDouble();
        int count = 1;
        for (int level = 0; level < LEVEL_COUNT; level++) {
            int[] words = bitmaps[level] = new int[count];
            ranks[level] = new int[count];
            readBytes(stream, 4 * count).asIntBuffer().get(words);
            count = 0;
            for (int index = 0; index < words.length; count += Integer.bitCount(words[index++])) ranks[level][index] = count;
        }
        codes = new char[count];
        for (int start = 0; start < count; start += CHUNK_LENGTH) {
            int length = Math.min(CHUNK_LENGTH, count - start);
            readBytes(stream, 2 * length).asCharBuffer().get(codes, start, length);
        }
        escapeIndices = IntStream.range(0, count).filter(index -> codes[index] >= ESCAPE_CODE).toArray();
        exceptions = new double[escapeIndices.length];
        for (int index = 0; index < exceptions.length; index++) exceptions[index] = readBytes(stream, 8).getDouble();
        if ((int) stream.getChecksum().getValue() != readBytes(stream, 4).getInt()) throw new IOException("the CRC-32 differs");

        RowFlattener.Hashing hashing = metadata.specification.hashing();
        if (hashing == null || hashing.version() != 4) throw new IOException("the model was not trained on a table with hashing version 4");
        flattener = new RowFlattener(metadata.specification);
        hasher = new FeatureHasher(
            flattener.columnTypes, Stream.concat(hashing.numeric_columns().stream(), hashing.categorical_columns().stream()).toList(),
            Objects.requireNonNullElse(hashing.crosses(), List.of()), hashing.numeric_transform().equals("log"), hashing.seed(), hashing.modulus());
    }

    public long getVersion() { return metadata.version; }

    /**
     * Returns the probability for the logistic loss, otherwise the margin. A struct is a Map, and FeatureHasher lists the other cells.
     * An invalid row throws an IllegalArgumentException.
     */
    public double predictRow(Map<String, ?> row) {
        Map<String, Object> cells = flattener.flattenRow(row);
        double margin = intercept;
        String offset = metadata.specification.offset_column();
        if (offset != null) margin += hasher.convertNumber(cells.get(offset), offset);
        for (var feature : hasher.hashRow(cells).entrySet()) margin += getWeight(feature.getKey()) * feature.getValue();
        return metadata.objective.loss.equals("logistic") ? 1 / (1 + Math.exp(-margin)) : margin;
    }

    public double getWeight(long feature) {
        if (feature >= featureCount) return 0;
        int index = 0;
        for (int level = 0; level < LEVEL_COUNT; level++) {
            int bitmap = bitmaps[level][index], bit = 1 << (feature >> 5 * (LEVEL_COUNT - 1 - level) & 31);
            if ((bitmap & bit) == 0) return 0;
            index = ranks[level][index] + Integer.bitCount(bitmap & bit - 1);
        }
        int code = codes[index];
        if (code >= ESCAPE_CODE) return exceptions[Arrays.binarySearch(escapeIndices, index)];
        return (code >= 0x8000 ? -1 : 1) * Math.scalb(512.0 + code % 512, code / 512 % 64 - 49);
    }

    static ByteBuffer readBytes(InputStream stream, int length) throws IOException {
        byte[] bytes = stream.readNBytes(length);
        if (bytes.length < length) throw new EOFException("the model file is truncated");
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
