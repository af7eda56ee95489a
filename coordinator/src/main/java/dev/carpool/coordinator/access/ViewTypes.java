package dev.carpool.coordinator.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.Lists;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.RoleContext;
import dev.carpool.core.query.View;
import dev.carpool.sql.QueryDescription;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** A view stores the column types of its creation, but its query is bound against the current schema. */
final class ViewTypes {
    private static final RoleContext ALL_RIGHTS =
            new RoleContext(new RoleContext.Reader(Privileges.ALL, Map.of(), Set.of()), Map.of(), Set.of(), "", "");

    private final Catalog catalog;
    private final BiFunction<String, QueryContext, QueryDescription> describer;
    /** By the identity of the stored view, so that an entry goes with it. */
    private final Cache<View, Entry> entries = Caffeine.newBuilder().weakKeys().build();

    private record Entry(long catalogVersion, List<ResultColumn> columns) {}

    ViewTypes(Catalog catalog, BiFunction<String, QueryContext, QueryDescription> describer) {
        this.catalog = catalog;
        this.describer = describer;
    }

    /** Returns one of the views with the types that its query now returns. One that no longer compiles keeps its own. */
    View updateTypes(View view, Map<String, View> views) {
        long catalogVersion = catalog.getSnapshot().version();
        if (catalogVersion == 0) {
            return view;
        }
        if (view.isTable()) {
            return view.withColumns(Lists.map(view.columns(), this::updateEnum));
        }
        Entry entry = entries.getIfPresent(view);
        if (entry == null || entry.catalogVersion() != catalogVersion) {
            entry = new Entry(catalogVersion, describeColumns(view, views));
            entries.put(view, entry);
        }
        return view.withColumns(entry.columns());
    }

    /** Gives a table's column the labels that its enum has gained. */
    private ResultColumn updateEnum(ResultColumn column) {
        SqlType old = column.type().isArray() ? column.type().toElementType() : column.type();
        return old.findEnumLabels()
                .flatMap(oldLabels -> catalog.tables().stream()
                        .flatMap(table -> table.columns().stream())
                        .map(other -> other.type().isArray() ? other.type().toElementType() : other.type())
                        .filter(type -> type.getPostgresName().equals(old.getPostgresName())
                                && type.findEnumLabels().orElse(List.of()).containsAll(oldLabels))
                        .findFirst())
                .map(type -> new ResultColumn(column.name(), column.type().isArray() ? type.toArrayType() : type))
                .orElse(column);
    }

    private List<ResultColumn> describeColumns(View view, Map<String, View> views) {
        try {
            return describer
                    .apply(
                            "TABLE " + SqlText.quoteIdentifier(view.schemaName()) + "."
                                    + SqlText.quoteIdentifier(view.getLocalName()),
                            new QueryContext(
                                    System.currentTimeMillis() * 1000,
                                    "UTC",
                                    List.of(),
                                    new Namespace(
                                            Privileges.ALL, 0, Map.copyOf(views), Map.of(), List.of(), ALL_RIGHTS)))
                    .declaredColumns();
        } catch (CarpoolException e) {
            return view.columns();
        }
    }
}
