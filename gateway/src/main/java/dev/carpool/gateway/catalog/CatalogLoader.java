package dev.carpool.gateway.catalog;

import static dev.carpool.sql.value.ObjectNames.formatName;

import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import dev.carpool.gateway.types.ScalarType;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.value.ObjectNames;
import dev.carpool.sql.value.Types;
import dev.carpool.storage.Database;
import dev.carpool.storage.value.ArrayText;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and fills the emulated catalog for a user's schema. */
final class CatalogLoader {
    private static final int FIRST_USER_OID = 16_384;
    private static final int USER_OID_COUNT = 1 << 30;
    private static final int USER_ROLE_OID = 10;
    private static final int CLASS_CATALOG_OID = 1259;
    private static final int NAMESPACE_CATALOG_OID = 2615;
    private static final int REWRITE_CATALOG_OID = 2618;
    private static final int VARIABLE_HEADER_SIZE = 4;
    private static final int ALL_INTERVAL_FIELDS = 0x7FFF << 16;

    private final CatalogRows rows;
    private final boolean hasViewColumns;
    private final @Nullable String userName;
    private final Map<String, Integer> schemaOids =
            new HashMap<>(Map.of(RelationName.PUBLIC_SCHEMA, 2200, RelationName.TEMPORARY_SCHEMA, 16_382));

    /** For each unqualified name, the schema of the relation that it means. */
    private final Map<String, String> schemasByVisibleName = new HashMap<>();

    private final Set<String> roleNames = new HashSet<>();
    private final Set<String> enumNames = new HashSet<>();
    private final Map<Integer, String> keysByOid = new HashMap<>();

    private CatalogLoader(CatalogRows rows, boolean hasViewColumns, @Nullable String userName) {
        this.rows = rows;
        this.hasViewColumns = hasViewColumns;
        this.userName = userName;
    }

    /** Without {@code hasViewColumns}, pg_attribute has no rows for the views. */
    static void load(Database database, VisibleSchema schema, boolean hasViewColumns, @Nullable String userName) {
        database.execute(CatalogSchema.createTablesSql());
        CatalogLoader loader = new CatalogLoader(new CatalogRows(database), hasViewColumns, userName);
        BuiltInRows.ROWS_BY_TABLE.forEach((table, rows) -> rows.forEach(row -> loader.addRow(table, row)));
        for (ScalarType type : ScalarType.values()) {
            loader.addTypeNames(type.getOid(), type.getArrayOid(), type.getInternalName(), type.getSqlName());
        }
        loader.addSchemas(schema);
        loader.addRelations(schema);
        loader.rows.flush();
        database.execute(CatalogSchema.readResource("rows.sql"));
    }

    private void addSchemas(VisibleSchema visible) {
        for (Schema schema : visible.schemas()) {
            int oid = assignOid("schema " + schema.id());
            schemaOids.put(schema.name(), oid);
            addRow("pg_namespace", "oid, nspname, nspowner", oid, schema.name(), addRole(schema.ownerName()));
            Optional.ofNullable(schema.comment())
                    .ifPresent(comment -> addComment(NAMESPACE_CATALOG_OID, oid, 0, comment));
        }
        if (visible.views().stream().anyMatch(View::isTemporary)) {
            addRow(
                    "pg_namespace",
                    "oid, nspname, nspowner",
                    getSchemaOid(RelationName.TEMPORARY_SCHEMA),
                    RelationName.TEMPORARY_SCHEMA,
                    USER_ROLE_OID);
        }
        for (int index = 0; index < visible.searchPath().size(); index++) {
            addObject("search_path", index, visible.searchPath().get(index), "");
        }
    }

    private void addRelations(VisibleSchema schema) {
        for (String schemaName : new RelationName(null, "").getSearchedSchemas(schema.searchPath())) {
            Stream.concat(
                            schema.views().stream()
                                    .filter(view -> view.schemaName().equals(schemaName))
                                    .map(View::getLocalName),
                            schema.tables().stream()
                                    .filter(_ -> schemaName.equals(RelationName.PUBLIC_SCHEMA))
                                    .map(TableSchema::name))
                    .forEach(name -> schemasByVisibleName.putIfAbsent(name, schemaName));
        }
        Map<String, Integer> oidsByName = new HashMap<>();
        schema.tables()
                .forEach(table ->
                        oidsByName.put(table.name(), addTable(table, RelationName.PUBLIC_SCHEMA, USER_ROLE_OID)));
        schema.views().forEach(view -> oidsByName.put(view.name(), addView(view)));
        schema.views().stream().filter(view -> !view.isTable()).forEach(view -> addDependencies(view, oidsByName));
    }

    /** dbt reads them to know which views a DROP with CASCADE removes. */
    private void addDependencies(View view, Map<String, Integer> oidsByName) {
        int ruleOid = assignOid("rule " + view.name());
        int viewOid = Objects.requireNonNull(oidsByName.get(view.name()));
        addRow(
                "pg_rewrite",
                "oid, rulename, ev_class, ev_type, ev_enabled, is_instead, ev_qual",
                ruleOid,
                "_RETURN",
                viewOid,
                1,
                'O',
                true,
                "<>");
        String columns = "classid, objid, refclassid, refobjid, deptype";
        addRow("pg_depend", columns, REWRITE_CATALOG_OID, ruleOid, CLASS_CATALOG_OID, viewOid, 'i');
        view.inputs().keySet().stream()
                .flatMap(name -> Stream.ofNullable(oidsByName.get(name)))
                .forEach(inputOid ->
                        addRow("pg_depend", columns, REWRITE_CATALOG_OID, ruleOid, CLASS_CATALOG_OID, inputOid, 'n'));
    }

    private void addComment(int catalogOid, int objectOid, int columnNumber, String text) {
        addRow("pg_description", "objoid, classoid, objsubid, description", objectOid, catalogOid, columnNumber, text);
    }

    private int addRole(String name) {
        int oid = name.equals(userName) ? USER_ROLE_OID : assignOid("role " + name);
        if (roleNames.add(name)) {
            addObject("regrole", oid, name, name);
        }
        return oid;
    }

    private int getSchemaOid(String name) {
        return Objects.requireNonNull(schemaOids.get(name), name);
    }

    private void addTypeNames(int oid, int arrayOid, String name, String sqlName) {
        addObject("regtype", oid, sqlName, name);
        addObject("regtype", arrayOid, sqlName + "[]", "_" + name);
    }

    private void addEnum(SqlType type) {
        String name = type.getPostgresName();
        WireType wireType = WireType.of(type);
        WireType arrayType = WireType.of(type.toArrayType());
        Map<String, String> row = createEnumRow(wireType, name);
        row.putAll(Map.of("typtype", "e", "typcategory", "E", "typarray", Integer.toString(arrayType.oid())));
        Map.of("typinput", "enum_in", "typoutput", "enum_out", "typreceive", "enum_recv", "typsend", "enum_send")
                .forEach((column, function) -> row.put(column, BuiltInRows.formatFunction(function)));
        addRow("pg_type", row);
        Map<String, String> arrayRow = createEnumRow(arrayType, "_" + name);
        arrayRow.put("typelem", Integer.toString(wireType.oid()));
        addRow("pg_type", arrayRow);
        addTypeNames(wireType.oid(), arrayType.oid(), name, formatName(name));
        List<String> labels = type.findEnumLabels().orElseThrow();
        for (int index = 0; index < labels.size(); index++) {
            addRow(
                    "pg_enum",
                    "oid, enumtypid, enumsortorder, enumlabel",
                    assignOid("label " + index + " " + name),
                    wireType.oid(),
                    index + 1,
                    labels.get(index));
        }
    }

    private static Map<String, String> createEnumRow(WireType type, String name) {
        Map<String, String> row = new LinkedHashMap<>(BuiltInRows.getTypeRow(type));
        row.putAll(Map.of("oid", Integer.toString(type.oid()), "typname", name, "typnamespace", "2200"));
        return row;
    }

    private void addObject(String objectClass, int oid, String name, String definition) {
        addRow("pg_object", "class, oid, name, definition", objectClass, oid, name, definition);
    }

    private int addTable(TableSchema table, String schemaName, int ownerOid) {
        int tableOid = addRelation(
                table.name(), 'r', table.columns(), !table.primaryKey().isEmpty(), schemaName, ownerOid);
        if (table.primaryKey().isEmpty()) {
            return tableOid;
        }
        String keyName = table.name() + "_pkey";
        List<ColumnSchema> columns =
                table.primaryKey().stream().map(table::getColumn).toList();
        List<Integer> numbers = columns.stream()
                .map(column -> table.columns().indexOf(column) + 1)
                .toList();
        List<WireType> types =
                columns.stream().map(column -> WireType.of(column.type())).toList();
        int indexOid = addRelation(keyName, 'i', columns, false, schemaName, ownerOid);
        int constraintOid = assignOid("constraint " + RelationName.toKey(schemaName, keyName));
        addRow(
                "pg_index",
                "indexrelid, indrelid, indnatts, indnkeyatts, indkey, indcollation, indclass, indoption, indisunique,"
                        + " indisprimary, indimmediate, indisvalid, indisready, indislive",
                indexOid,
                tableOid,
                numbers.size(),
                numbers.size(),
                numbers,
                types.stream()
                        .map(type -> BuiltInRows.getTypeProperty(type, "typcollation"))
                        .toList(),
                types.stream().map(BuiltInRows::getOperatorClass).toList(),
                Collections.nCopies(numbers.size(), 0),
                true,
                true,
                true,
                true,
                true,
                true);
        addRow(
                "pg_constraint",
                "oid, conname, connamespace, contype, convalidated, conrelid, conindid, conkey, conislocal,"
                        + " connoinherit, confupdtype, confdeltype, confmatchtype",
                constraintOid,
                keyName,
                getSchemaOid(schemaName),
                'p',
                true,
                tableOid,
                indexOid,
                numbers,
                true,
                true,
                ' ',
                ' ',
                ' ');
        String columnList =
                table.primaryKey().stream().map(ObjectNames::formatName).collect(Collectors.joining(", ", "(", ")"));
        addObject("constraint", constraintOid, keyName, "PRIMARY KEY " + columnList);
        addObject(
                "0",
                indexOid,
                keyName,
                "CREATE UNIQUE INDEX %s ON %s USING btree %s"
                        .formatted(formatName(keyName), qualifyName(table.name(), schemaName), columnList));
        for (int index = 0; index < columns.size(); index++) {
            addObject(
                    Integer.toString(index + 1),
                    indexOid,
                    keyName,
                    formatName(columns.get(index).name()));
        }
        return tableOid;
    }

    private int addView(View view) {
        TableSchema table = VisibleSchema.toTableSchema(view);
        int ownerOid = addRole(view.ownerName());
        int oid = view.isTable()
                ? addTable(table, view.schemaName(), ownerOid)
                : addRelation(table.name(), 'v', table.columns(), false, view.schemaName(), ownerOid);
        if (!view.isTable()) {
            addObject("view", oid, table.name(), view.sql().isEmpty() ? "" : view.sql() + ";");
        }
        view.comments()
                .forEach((key, text) ->
                        addComment(CLASS_CATALOG_OID, oid, view.getColumnNames().indexOf(key) + 1, text));
        return oid;
    }

    /** Returns the OID that a role has in the catalog of {@code currentName}. */
    static int getRoleOid(String name, String currentName) {
        return name.equals(currentName) ? USER_ROLE_OID : computeOid("role " + name);
    }

    /** Derives an OID from a key, since a client uses it in later queries, when other objects may have come or gone. */
    private int assignOid(String key) {
        int oid = computeOid(key);
        while (!keysByOid.computeIfAbsent(oid, _ -> key).equals(key)) {
            oid++;
        }
        return oid;
    }

    private static int computeOid(String key) {
        return FIRST_USER_OID + Math.floorMod(key.hashCode(), USER_OID_COUNT);
    }

    private int addRelation(
            String name, char kind, List<ColumnSchema> columns, boolean hasIndex, String schemaName, int ownerOid) {
        String key = kind + " " + RelationName.toKey(schemaName, name);
        int oid = assignOid(keysByOid.containsKey(computeOid(key)) ? key + " " + keysByOid.size() : key);
        String qualifiedName = qualifyName(name, schemaName);
        boolean isHidden = !schemasByVisibleName
                .getOrDefault(name, RelationName.PUBLIC_SCHEMA)
                .equals(schemaName);
        addObject("regclass", oid, isHidden ? qualifiedName : formatName(name), qualifiedName);
        addRow(
                "pg_class",
                "oid, relname, relkind, relnatts, relhasindex, relam, relreplident, relnamespace, relowner, reltuples,"
                        + " relpersistence, relhasrules, relispopulated",
                oid,
                name,
                kind,
                columns.size(),
                hasIndex,
                kind == 'r' ? 2 : kind == 'i' ? 403 : 0,
                kind == 'r' ? 'd' : 'n',
                getSchemaOid(schemaName),
                ownerOid,
                -1,
                schemaName.equals(RelationName.TEMPORARY_SCHEMA) ? 't' : 'p',
                kind == 'v',
                true);
        for (int index = 0; index < columns.size(); index++) {
            ColumnSchema column = columns.get(index);
            WireType type = WireType.of(column.type());
            SqlType element = column.type().isArray() ? column.type().toElementType() : column.type();
            if (Types.isEnum(element) && enumNames.add(element.getPostgresName())) {
                addEnum(element);
            }
            if (kind == 'v' && !hasViewColumns) {
                continue;
            }
            addRow(
                    "pg_attribute",
                    "attrelid, attname, attnum, atttypid, attlen, attbyval, attalign, attstorage, attcollation, attndims,"
                            + " atttypmod, attnotnull, attstattarget, attcacheoff, attislocal",
                    oid,
                    column.name(),
                    index + 1,
                    type.oid(),
                    BuiltInRows.getTypeProperty(type, "typlen"),
                    BuiltInRows.getTypeProperty(type, "typbyval"),
                    BuiltInRows.getTypeProperty(type, "typalign"),
                    BuiltInRows.getTypeProperty(type, "typstorage"),
                    BuiltInRows.getTypeProperty(type, "typcollation"),
                    kind == 'r' && type.isArray() ? 1 : 0,
                    getModifier(element, column.timePrecision()),
                    kind == 'r' && !column.isNullable(),
                    -1,
                    -1,
                    true);
        }
        return oid;
    }

    private void addRow(String table, Map<String, String> row) {
        rows.add(table, String.join(", ", row.keySet()), List.copyOf(row.values()));
    }

    private void addRow(String table, String columns, Object... values) {
        rows.add(
                table,
                columns,
                Arrays.stream(values)
                        .map(value -> value instanceof List<?> elements
                                ? ArrayText.format(elements, Object::toString)
                                : value.toString())
                        .toList());
    }

    private static int getModifier(SqlType type, @Nullable Integer timePrecision) {
        if (timePrecision != null) {
            return timePrecision | (type.kind() == SqlType.Kind.INTERVAL ? ALL_INTERVAL_FIELDS : 0);
        }
        if (type.precision() == 0) {
            return -1;
        }
        return VARIABLE_HEADER_SIZE
                + (type.kind() == SqlType.Kind.NUMERIC ? (type.precision() << 16) | type.scale() : type.precision());
    }

    private static String qualifyName(String name, String schemaName) {
        return formatName(schemaName) + "." + formatName(name);
    }
}
