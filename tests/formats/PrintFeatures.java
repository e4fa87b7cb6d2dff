import com.google.gson.*;
import java.math.BigDecimal;
import java.nio.file.*;
import java.time.*;
import java.util.*;

/** Prints one JSON line with the features of each case in a file like examples/hashing_cases.json. */
public class PrintFeatures {
    record Hashing(List<String> numeric_columns, List<String> categorical_columns, List<List<String>> crosses,
                   String numeric_transform, long seed, long modulus) {}
    record Specification(Hashing hashing, List<List<String>> column_types) {}
    record Case(JsonObject row) {}
    record Suite(Specification specification, List<Case> cases) {}
    record Document(List<Suite> suites) {}

    static Object decodeCell(JsonElement cell) {
        if (cell.isJsonNull()) return null;
        if (cell instanceof JsonArray array) return array.asList().stream().map(PrintFeatures::decodeCell).toList();
        if (cell instanceof JsonPrimitive value) {
            if (!value.isNumber()) return value.isBoolean() ? value.getAsBoolean() : value.getAsString();
            return value.getAsString().matches("-?\\d+") ? value.getAsBigInteger() : (Object) value.getAsDouble();
        }
        Map<String, Object> entries = new LinkedHashMap<>();
        cell.getAsJsonObject().asMap().forEach((key, value) -> entries.put(key, decodeCell(value)));
        String tag = entries.keySet().stream().findFirst().orElse(""), text = String.valueOf(entries.get(tag));
        return switch (tag) {
            case "$binary" -> HexFormat.of().parseHex(text);
            case "$uuid" -> UUID.fromString(text);
            case "$decimal" -> new BigDecimal(text);
            case "$float" -> Double.valueOf(text);
            case "$timestamp" -> OffsetDateTime.parse(text).toInstant();
            case "$date" -> LocalDate.parse(text);
            case "$time" -> LocalTime.parse(text);
            default -> entries;
        };
    }

    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        Gson gson = new Gson();
        for (Suite suite : gson.fromJson(Files.readString(Path.of(arguments[0])), Document.class).suites) {
            Hashing hashing = suite.specification.hashing;
            Map<String, String> types = new HashMap<>();
            suite.specification.column_types.forEach(pair -> types.put(pair.get(0), pair.get(1)));
            List<String> columns = new ArrayList<>(hashing.numeric_columns);
            columns.addAll(hashing.categorical_columns);
            var hasher = new FeatureHasher(
                types, columns, hashing.crosses, hashing.numeric_transform.equals("log"), hashing.seed, hashing.modulus);
            for (Case item : suite.cases) {
                try {
                    System.out.println(gson.toJson(hasher.hashRow((Map<String, ?>) decodeCell(item.row))));
                } catch (IllegalArgumentException error) {
                    System.out.println("null");
                }
            }
        }
    }
}
