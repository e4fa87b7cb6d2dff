import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.*;
import java.io.*;
import java.nio.*;
import java.util.*;
import java.util.stream.*;
import java.util.zip.*;

/** An immutable model from the sparse file of docs/model-file.md. It scores raw rows of hashing version 4. */
public final class SparseModel {
    record Hashing(int version, List<String> numeric_columns, List<String> categorical_columns, List<List<String>> crosses,
                   String numeric_transform, long seed, long modulus) {}
    record Specification(Hashing hashing, List<List<String>> column_types, String offset_column, boolean has_optional_columns) {}
    record Objective(String loss) {}
    record Metadata(long version, Objective objective, Specification specification) {}
    static final Gson GSON = new GsonBuilder().setObjectToNumberStrategy(ToNumberPolicy.BIG_DECIMAL).create();
    static final int LEVEL_COUNT = 7, ESCAPE_CODE = 0xFE00, CHUNK_LENGTH = 1 << 16;

    final Metadata metadata;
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

        Hashing hashing = metadata.specification.hashing;
        if (hashing == null || hashing.version != 4) throw new IOException("the model was not trained on a table with hashing version 4");
        hasher = new FeatureHasher(
            metadata.specification.column_types.stream().collect(Collectors.toMap(pair -> pair.get(0), pair -> pair.get(1))),
            Stream.concat(hashing.numeric_columns.stream(), hashing.categorical_columns.stream()).toList(),
            Objects.requireNonNullElse(hashing.crosses, List.of()), hashing.numeric_transform.equals("log"), hashing.seed, hashing.modulus);
    }

    public long getVersion() { return metadata.version; }

    /** Returns the probability for the logistic loss, otherwise the margin. A struct is a Map, and FeatureHasher lists the other cells. */
    public double predictRow(Map<String, ?> row) {
        Map<String, Object> fields = normalizeNames(row), cells = new HashMap<>();
        hasher.columnTypes().forEach((name, type) -> {
            if (findPrefix(fields, name) == null && !metadata.specification.has_optional_columns)
                throw new IllegalArgumentException("the row has no column " + name);
            Object cell = selectField(fields, name, false, type.contains("map<"));
            boolean isJson = type.contains("<") && cell instanceof String text && !text.equals("\\N");
            cells.put(name, isJson ? GSON.fromJson((String) cell, Object.class) : cell);
        });
        double margin = intercept;
        if (metadata.specification.offset_column != null) {
            Object offset = selectField(fields, metadata.specification.offset_column, false, false);
            margin += Double.parseDouble(String.valueOf(offset));
        }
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

    /** Follows a path such as items.id through structs, and keeps the lists and maps that contain them. */
    static Object selectField(Object cell, String path, boolean isNested, boolean hasMap) {
        if (path.isEmpty()) return cell;
        if (cell instanceof List<?> list) return list.stream().map(element -> selectField(element, path, true, hasMap)).toList();
        if (!(cell instanceof Map<?, ?> map)) return null;
        Map<?, ?> fields = isNested ? normalizeNames(map) : map;
        String name = findPrefix(fields, path);
        if (name != null) return selectField(fields.get(name), path.substring(Math.min(path.length(), name.length() + 1)), true, hasMap);
        if (!(isNested && hasMap)) return null;
        Map<Object, Object> entries = new HashMap<>();
        map.forEach((key, value) -> entries.put(key, selectField(value, path, true, true)));
        return entries;
    }

    /** Returns the longest name in fields that is path or starts it, or null. */
    static String findPrefix(Map<?, ?> fields, String path) {
        return fields.containsKey(path) ? path : path.contains(".") ? findPrefix(fields, path.substring(0, path.lastIndexOf('.'))) : null;
    }

    static Map<String, Object> normalizeNames(Map<?, ?> struct) {
        Map<String, Object> fields = new HashMap<>();
        struct.forEach((name, cell) -> fields.put(name.toString().strip().toLowerCase(Locale.ROOT), cell));
        return fields;
    }

    static ByteBuffer readBytes(InputStream stream, int length) throws IOException {
        byte[] bytes = stream.readNBytes(length);
        if (bytes.length < length) throw new EOFException("the model file is truncated");
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
