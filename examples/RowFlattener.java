import com.google.gson.*;
import com.google.gson.stream.*;
import java.io.*;
import java.math.BigInteger;
import java.util.*;
import java.util.regex.Pattern;
import java.util.stream.*;

/** Finds the cell of each column in a raw row, with the rules for absent keys of docs/serving.md. */
final class RowFlattener {
    record Hashing(int version, String label_column, String weight_column, List<String> numeric_columns, List<String> categorical_columns,
                   List<List<String>> crosses, String numeric_transform, Integer positional_column_count, long seed, long modulus) {}
    record StatedRoles(List<String> ignored_columns) {}
    record EventTime(List<String> columns) {}
    record Specification(Hashing hashing, List<List<String>> column_types, List<List<Object>> map_paths, String offset_column,
                         boolean has_optional_columns, StatedRoles stated_roles, EventTime event_time) {}
    static final Gson GSON = new GsonBuilder().setObjectToNumberStrategy(reader -> {
        String text = reader.nextString();
        return text.matches("-?\\d+") ? new BigInteger(text) : (Number) Double.valueOf(text);
    }).create();
    static final Pattern JSON_TOKEN = Pattern.compile(
        "\"(?:[^\"\\\\\\x00-\\x1f]++|\\\\[\"\\\\/bfnrt]|\\\\u\\p{XDigit}{4})*+\"|[\\[\\]{}:, \t\r\n]"
        + "|(?:true|false|null|NaN|-?Infinity|-?\\d[-+.eE\\d]*+)(?![-\\w])");

    final Specification specification;
    final Map<String, String> columnTypes = new HashMap<>();
    final Map<Object, List<?>> mapPaths = new HashMap<>();
    /** knownNames has the columns of every role, and structNames the structs around them. */
    final Set<String> featureNames = new TreeSet<>(), knownNames = new HashSet<>(), structNames = new HashSet<>();

    RowFlattener(Specification specification) {
        this.specification = specification;
        Hashing hashing = specification.hashing;
        Stream.ofNullable(specification.column_types).flatMap(List::stream).forEach(pair -> columnTypes.put(pair.get(0), pair.get(1)));
        Stream.ofNullable(specification.map_paths).flatMap(List::stream).forEach(pair -> mapPaths.put(pair.get(0), (List<?>) pair.get(1)));
        Stream.concat(Stream.of(hashing.numeric_columns, hashing.categorical_columns), Stream.ofNullable(hashing.crosses).flatMap(List::stream))
            .forEach(featureNames::addAll);
        knownNames.addAll(featureNames);
        Stream.of(hashing.label_column, hashing.weight_column, specification.offset_column).filter(Objects::nonNull).forEach(knownNames::add);
        Optional.ofNullable(specification.stated_roles).map(StatedRoles::ignored_columns).ifPresent(knownNames::addAll);
        Optional.ofNullable(specification.event_time).map(EventTime::columns).ifPresent(knownNames::addAll);
        for (String name : knownNames) listPrefixes(name).skip(1).forEach(structNames::add);
    }

    /** Returns the cells of the typed columns and of the offset, without structs or JSON text. */
    Map<String, Object> flattenRow(Map<String, ?> row) {
        Map<String, List<Object>> keys = indexKeys(row);
        List<String> unknownKeys = listUnknownKeys(row, "");
        if (!unknownKeys.isEmpty() && featureNames.stream().flatMap(RowFlattener::listPrefixes).noneMatch(keys::containsKey))
            throw new IllegalArgumentException("the row has no feature column, but has the unknown keys " + unknownKeys);
        Map<String, Object> cells = new HashMap<>();
        columnTypes.forEach((name, type) -> cells.put(name, selectField(row, keys, name, name, type, 0)));
        String offset = specification.offset_column;
        if (offset != null) cells.put(offset, selectField(row, keys, offset, offset, "number", 0));
        return cells;
    }

    /** path is the end of the column's name within struct, type is the rest of its type, and mapIndex counts the maps around struct. */
    Object selectField(Map<?, ?> struct, Map<String, List<Object>> keys, String name, String path, String type, int mapIndex) {
        String prefix = name.substring(0, name.length() - path.length());
        String key = listPrefixes(path).filter(keys::containsKey).findFirst().orElse(null);
        if (key == null || (!key.equals(path) && isColumn(prefix + key))) refuseMisspellings(struct, prefix, path);
        if (key == null) return null;
        if (keys.get(key).size() > 1) throw new IllegalArgumentException("several keys are named " + prefix + key);
        return selectCell(struct.get(keys.get(key).get(0)), name, path.substring(Math.min(path.length(), key.length() + 1)), type, mapIndex);
    }

    Object selectCell(Object cell, String name, String path, String type, int mapIndex) {
        if (FeatureHasher.isMissing(cell)) return null;
        if (path.isEmpty() && type.contains("<") && cell instanceof String text) cell = parseJson(text, name);
        if (type.startsWith("map") && List.of().equals(cell)) return null; // A map may be a list of pairs.
        String parent = path.isEmpty() ? name : name.substring(0, name.length() - path.length() - 1);
        String innerType = type.replaceFirst("^\\w+<(.*)>$", "$1");
        if (cell instanceof List<?> list && type.startsWith("list"))
            return list.stream().map(element -> selectCell(element, name, path, innerType, mapIndex)).toList();
        if (cell instanceof Map<?, ?> map) {
            if (type.startsWith("map") && (path.isEmpty() || isMap(map, name, parent, mapIndex))) {
                Map<Object, Object> entries = new HashMap<>();
                map.forEach((key, value) -> entries.put(key, selectCell(value, name, path, innerType, mapIndex + 1)));
                return entries;
            }
            if (path.isEmpty()) return hasTypedField(map, name) ? null : cell;
            if (columnTypes.getOrDefault(parent, "").contains("map<")) throw new IllegalArgumentException("column " + parent + " is both a map and a struct");
            return selectField(map, indexKeys(map), name, path, type, mapIndex);
        }
        if (path.isEmpty()) return cell;
        if (isColumn(parent) || FeatureHasher.isEmpty(cell)) return null;
        throw new IllegalArgumentException("column " + parent + " has " + cell + ", which has no field " + path);
    }

    /** Without map_paths, the struct is the level of objects that has the names of the fields, within the maps that all their types have. */
    boolean isMap(Map<?, ?> cell, String name, String parent, int mapIndex) {
        if (mapPaths.containsKey(name)) return mapPaths.get(name).get(mapIndex).equals(parent);
        String sharedType = listFields(parent).map(columnTypes::get).reduce((left, right) ->
            left.equals(right) ? left : left.substring(0, Arrays.mismatch(left.toCharArray(), right.toCharArray()))).get();
        // For each object of a level: true if it has a field, and false if it has an unknown key.
        Map<Integer, List<Set<Boolean>>> levels = new HashMap<>();
        List<?> objects = List.of(cell);
        for (int depth = 0; depth <= Math.max(0, sharedType.split("map<", -1).length - 1 - mapIndex); depth++) {
            List<Set<Boolean>> classes = objects.stream().map(item -> indexKeys((Map<?, ?>) item).keySet().stream()
                .map(key -> isKnown(parent + "." + key)).collect(Collectors.toSet())).toList();
            if (classes.stream().anyMatch(item -> item.contains(true))) levels.put(depth, classes);
            objects = objects.stream().flatMap(item -> listElements(((Map<?, ?>) item).values())).toList();
            if (!objects.stream().allMatch(Map.class::isInstance)) break;
        }
        if (levels.values().stream().anyMatch(classes -> classes.stream().noneMatch(item -> item.contains(false))))
            levels.values().removeIf(classes -> classes.stream().anyMatch(item ->
                item.contains(false) && !(specification.has_optional_columns && item.contains(true))));
        if (levels.containsKey(0) && levels.size() > 1) throw new IllegalArgumentException("column " + parent + " has field names as keys at two levels");
        return !levels.containsKey(0);
    }

    static Stream<Object> listElements(Object cell) {
        if (cell instanceof Collection<?> cells) return cells.stream().flatMap(RowFlattener::listElements);
        return FeatureHasher.isMissing(cell) ? Stream.of() : Stream.of(cell);
    }

    Stream<String> listFields(String parent) { return columnTypes.keySet().stream().filter(name -> name.startsWith(parent + ".")); }

    /** Returns whether cell is a struct of the model, as name may be in some of its files. */
    boolean hasTypedField(Map<?, ?> cell, String name) {
        return indexKeys(cell).keySet().stream().map(key -> name + "." + key)
            .anyMatch(field -> columnTypes.containsKey(field) || listFields(field).findAny().isPresent());
    }

    boolean isKnown(String name) { return knownNames.contains(name) || structNames.contains(name); }

    /** A feature without a type may have been the placeholder of a struct. */
    boolean isColumn(String name) { return featureNames.contains(name) ? columnTypes.containsKey(name) : knownNames.contains(name); }

    void refuseMisspellings(Map<?, ?> struct, String prefix, String path) {
        if (specification.hashing.positional_column_count != null) throw new IllegalArgumentException("the row has no column " + path);
        Set<String> spellings = listPrefixes(path).map(RowFlattener::removePunctuation).collect(Collectors.toSet());
        for (String key : listUnknownKeys(struct, prefix))
            if (!specification.has_optional_columns || spellings.contains(removePunctuation(key)))
                throw new IllegalArgumentException("column " + prefix + path + " is absent, and the unknown key " + key + " may be its misspelling");
    }

    List<String> listUnknownKeys(Map<?, ?> struct, String prefix) {
        return indexKeys(struct).keySet().stream().filter(key -> !isKnown(prefix + key)).toList();
    }

    /** Accepts what Python's json does. Gson accepts more even if it is strict, but not NaN and Infinity. */
    static Object parseJson(String text, String name) {
        try {
            if (!JSON_TOKEN.matcher(text).replaceAll("").isEmpty()) throw new MalformedJsonException("a token is invalid");
            var reader = new JsonReader(new StringReader(JSON_TOKEN.matcher(text).replaceAll(token ->
                token.group().equals("NaN") ? "null" : token.group().endsWith("Infinity") ? token.group().replace("Infinity", "1e999") : "$0")));
            Object cell = GSON.getAdapter(Object.class).read(reader);
            if (reader.peek() != JsonToken.END_DOCUMENT) throw new MalformedJsonException("text follows the value");
            return cell;
        } catch (IOException | JsonParseException error) {
            throw new IllegalArgumentException("column " + name + " is not JSON", error);
        }
    }

    /** Returns path and the names of the structs around it, from the longest to the shortest. */
    static Stream<String> listPrefixes(String path) {
        return Stream.iterate(path, Objects::nonNull, name -> name.contains(".") ? name.substring(0, name.lastIndexOf('.')) : null);
    }

    static Map<String, List<Object>> indexKeys(Map<?, ?> struct) {
        return new ArrayList<Object>(struct.keySet()).stream().collect(Collectors.groupingBy(key -> key.toString().strip().toLowerCase(Locale.ROOT)));
    }

    static String removePunctuation(String name) { return name.replaceAll("[^\\p{L}\\p{N}]", ""); }
}
