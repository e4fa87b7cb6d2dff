import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.*;
import java.time.*;
import java.util.*;
import java.util.stream.*;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Hashing version 4 of docs/hashing.md, with the fields of a model's specification. It needs Java 17 and lz4-java.
 * A row maps the names in columnTypes to null, String, byte[], Boolean, Number, UUID, Instant, LocalDate, LocalTime,
 * List or Map. The caller flattens structs and parses JSON. An invalid cell throws an IllegalArgumentException.
 */
public record FeatureHasher(Map<String, String> columnTypes, List<String> featureColumns, List<List<String>> crosses,
                            boolean isLogarithmic, long seed, long modulus) {
    record Feature(long key, double value) {}
    static final double MAX_CROSS_FEATURE_COUNT = 10_000, MAX_MAGNITUDE = 1e30;
    static final String INTEGER = "[-+]?\\d+(\\.0+|,00?)?|-?[1-9](\\.\\d+[eE]\\+?|[eE]\\+)\\d\\d?";
    static final String FLOAT = "[-+]?((\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?|inf|Infinity)";
    static final String DATE = "(?!0000)\\d{4}-\\d\\d-\\d\\d", TIME = "\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,9})?)?";
    static final String ZONE = " ?(Z|UTC|[-+](0\\d|1[0-7])(:?[0-5]\\d)?)";

    /** Returns the value at each index. featureColumns are the numeric and the categorical columns. */
    public Map<Long, Double> hashRow(Map<String, ?> row) {
        List<Feature> features = new ArrayList<>();
        for (String name : featureColumns) features.addAll(hashColumn(row, name));
        for (List<String> cross : crosses) {
            List<List<Feature>> columns = cross.stream().map(name -> hashColumn(row, name)).toList();
            double count = columns.stream().mapToDouble(List::size).reduce(1, (left, right) -> left * right);
            if (count > MAX_CROSS_FEATURE_COUNT) throw new IllegalArgumentException("the cross " + cross + " has too many combinations");
            if (count > 0) features.addAll(columns.stream().reduce(FeatureHasher::crossFeatures).get());
        }
        return features.stream().collect(Collectors.toMap(item -> Long.remainderUnsigned(item.key, modulus), Feature::value, Double::sum));
    }

    /** Returns the untransformed value of a cell that must be a number. */
    double convertNumber(Object cell, String name) {
        var hasher = new FeatureHasher(Map.of(name, "number"), List.of(), List.of(), false, seed, modulus);
        return hasher.hashColumn(Collections.singletonMap(name, cell), name).stream().findFirst()
            .orElseThrow(() -> new IllegalArgumentException("column " + name + " has no value")).value;
    }

    List<Feature> hashColumn(Map<String, ?> row, String name) {
        try {
            return columnTypes.containsKey(name) ? hashCell(row.get(name), columnTypes.get(name), hashText(name, seed)).toList() : List.of();
        } catch (IllegalArgumentException error) {
            throw new IllegalArgumentException("column " + name + " is invalid: " + error.getMessage(), error);
        }
    }

    static List<Feature> crossFeatures(List<Feature> left, List<Feature> right) {
        return left.stream().flatMap(first -> right.stream().map(second -> new Feature(
            hashBytes(ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putLong(second.key).array(), first.key), 1))).toList();
    }

    Stream<Feature> hashCell(Object cell, String type, long key) {
        if (isEmpty(cell)) return Stream.of();
        if (!isAccepted(cell, type)) throw new IllegalArgumentException("the " + cell.getClass().getSimpleName() + " " + cell + " is no " + type);
        String innerType = type.replaceFirst("^\\w+<(.*)>$", "$1");
        if (cell instanceof List<?> list) return IntStream.range(0, list.size()).boxed().flatMap(position ->
            hashCell(list.get(position), innerType, type.contains("number") ? hashText(position, key) : key));
        if (cell instanceof Map<?, ?> map) return map.entrySet().stream().flatMap(entry -> hashCell(entry.getValue(), innerType,
            hashCell(entry.getKey(), "string", key).mapToLong(Feature::key).findFirst().orElse(hashText("", key))));
        if (cell instanceof Double || cell instanceof Float) {
            double number = ((Number) cell).doubleValue();
            cell = Double.isInfinite(number) ? cell : new BigDecimal(number);
        }
        String text = cell instanceof byte[] bytes ? new String(bytes, UTF_8)
            : cell instanceof BigDecimal decimal ? decimal.stripTrailingZeros().toPlainString() : Objects.toString(cell, "");
        String trimmed = text.replaceAll("^ +| +\\z", "");
        if (type.equals("string") ? text.matches("|\\\\N") : trimmed.matches("(?i)|NA|#?N/A|NaN|null|none|\\\\N")) return Stream.of();
        if (type.matches("number|integer|boolean")) trimmed = trimmed.replaceAll("(?i)^true\\z", "1").replaceAll("(?i)^false\\z", "0");
        Number integer = parseText(trimmed, type);
        if (integer != null) return Stream.of(new Feature(hashText(integer, key), 1));
        if (text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")) cell = HexFormat.of().parseHex(text.replace("-", ""));
        if (!type.equals("number"))
            return Stream.of(new Feature(cell instanceof byte[] bytes ? hashBytes(bytes, key) : hashText(text, key), 1));
        double value = new BigDecimal(trimmed).doubleValue();
        if (Math.abs(value) > MAX_MAGNITUDE) throw new IllegalArgumentException(text + " exceeds " + MAX_MAGNITUDE);
        return Stream.of(new Feature(key, isLogarithmic ? Math.copySign(Math.log1p(Math.abs(value)), value) : value));
    }

    static boolean isMissing(Object cell) {
        if (cell instanceof Double || cell instanceof Float) return Double.isNaN(((Number) cell).doubleValue());
        return cell == null || "".equals(cell) || "\\N".equals(cell);
    }

    /** A cell without a value at any depth is missing in every type. */
    static boolean isEmpty(Object cell) {
        if (cell instanceof Map<?, ?> map) return isEmpty(map.values());
        return cell instanceof Collection<?> cells ? cells.stream().allMatch(FeatureHasher::isEmpty) : isMissing(cell);
    }

    static boolean isAccepted(Object cell, String type) {
        if (type.contains("<")) return type.startsWith("list") ? cell instanceof List : cell instanceof Map;
        if (cell instanceof String || cell instanceof byte[] || cell instanceof UUID) return true;
        if (cell instanceof Boolean) return type.matches("number|integer|boolean");
        if (cell instanceof Instant || cell instanceof LocalDate || cell instanceof LocalTime || cell instanceof LocalDateTime
            || cell instanceof OffsetDateTime) return type.equals("timestamp");
        if (!(cell instanceof Number number) || type.equals("timestamp")) return false;
        if (type.matches("number|float\\d+")) return !(cell instanceof Float && type.equals("float64"));
        if (cell instanceof Double || cell instanceof Float)
            return number.doubleValue() % 1 == 0 && Math.abs(number.doubleValue()) < (cell instanceof Float ? 0x1p24 : 0x1p53);
        return !(cell instanceof BigDecimal decimal) || decimal.stripTrailingZeros().scale() <= 0;
    }

    /** Returns the integer that represents text in a column of this type, or null if it is hashed as a string. */
    static Number parseText(String text, String type) {
        if (type.startsWith("float") && text.matches(FLOAT)) {
            double value = Double.parseDouble(text.replaceFirst("inf$", "Infinity"));
            double step = Math.scalb(1.0, Math.max(Math.getExponent(value), -14) - 10);
            if (type.equals("float16")) value = Math.abs(value) < 65520 ? Math.rint(value / step) * step : value / 0;
            return Double.doubleToLongBits((type.equals("float32") ? (float) value : value) + 0.0);
        }
        if (type.equals("timestamp") && text.matches(FLOAT)) throw new IllegalArgumentException(text + " is a number of unknown unit");
        try {
            if (type.matches("integer|boolean") && text.matches(INTEGER)) {
                if (text.matches("(\\+|-?0\\d).*")) throw new IllegalArgumentException(text + " has a leading zero or plus sign in an integer column");
                if (text.matches(".*[eE].*") && Math.abs(Double.parseDouble(text)) >= 0x1p53) throw new IllegalArgumentException(text + " may have lost digits");
                return new BigDecimal(text.replace(',', '.')).toBigIntegerExact();
            }
            text = text.matches(DATE) ? text + "T00:00" : text.matches(TIME) ? "1970-01-01T" + text : text;
            if (!(type.equals("timestamp") && text.matches(DATE + "[T ]" + TIME + "(" + ZONE + ")?"))) return null;
            String local = text.substring(0, 16) + text.substring(16).replaceFirst(ZONE, ""), zone = text.substring(local.length()).trim();
            Instant instant = LocalDateTime.parse(local.replace(' ', 'T')).atZone(ZoneId.of(zone.isEmpty() ? "Z" : zone)).toInstant();
            return BigDecimal.valueOf(instant.getEpochSecond(), -9).add(BigDecimal.valueOf(instant.getNano())).toBigInteger();
        } catch (ArithmeticException | DateTimeException error) {
            return null;
        }
    }

    static long hashText(Object text, long seed) { return hashBytes(text.toString().getBytes(UTF_8), seed); }

    static long hashBytes(byte[] bytes, long seed) { return XXHashFactory.fastestJavaInstance().hash64().hash(bytes, 0, bytes.length, seed); }
}
