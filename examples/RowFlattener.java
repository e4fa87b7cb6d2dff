import com.google.gson.*;
import java.math.BigInteger;
import java.util.*;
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
            if (path.isEmpty()) return structNames.contains(name) ? null : cell;
            if (columnTypes.getOrDefault(parent, "").contains("map<")) throw new IllegalArgumentException("column " + parent + " is both a map and a struct");
            return selectField(map, indexKeys(map), name, path, type, mapIndex);
        }
        if (path.isEmpty()) return cell;
        if (isColumn(parent)) return null;
        throw new IllegalArgumentException("column " + parent + " has " + cell + ", which has no field " + path);
    }

    /** Without map_paths, the level that has the names of the fields is the struct. */
    boolean isMap(Map<?, ?> cell, String name, String parent, int mapIndex) {
        if (mapPaths.containsKey(name)) return mapPaths.get(name).get(mapIndex).equals(parent);
        if (!hasField(cell, parent)) return true;
        if (hasField(cell.values(), parent)) throw new IllegalArgumentException("column " + parent + " has field names as keys at two levels");
        return false;
    }

    /** A feature without a type may have been the placeholder of a struct. */
    boolean isColumn(String name) { return featureNames.contains(name) ? columnTypes.containsKey(name) : knownNames.contains(name); }

    boolean hasField(Object cell, String parent) {
        if (cell instanceof Collection<?> cells) return cells.stream().anyMatch(element -> hasField(element, parent));
        return cell instanceof Map<?, ?> map && listUnknownKeys(map, parent + ".").size() < indexKeys(map).size();
    }

    void refuseMisspellings(Map<?, ?> struct, String prefix, String path) {
        if (specification.hashing.positional_column_count != null) throw new IllegalArgumentException("the row has no column " + path);
        Set<String> spellings = listPrefixes(path).map(RowFlattener::removePunctuation).collect(Collectors.toSet());
        for (String key : listUnknownKeys(struct, prefix))
            if (!specification.has_optional_columns || spellings.contains(removePunctuation(key)))
                throw new IllegalArgumentException("column " + prefix + path + " is absent, and the unknown key " + key + " may be its misspelling");
    }

    List<String> listUnknownKeys(Map<?, ?> struct, String prefix) {
        return indexKeys(struct).keySet().stream().filter(key -> !knownNames.contains(prefix + key) && !structNames.contains(prefix + key)).toList();
    }

    static Object parseJson(String text, String name) {
        try {
            return GSON.fromJson(text, Object.class);
        } catch (JsonParseException error) {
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
