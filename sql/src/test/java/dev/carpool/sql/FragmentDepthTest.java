package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FragmentDepthTest {
    private static final Catalog CATALOG = Catalog.of(List.of(new TableSchema(
            "sales",
            List.of(new ColumnSchema("site_id", SqlType.INTEGER, false), new ColumnSchema("note", SqlType.TEXT, false)),
            List.of(),
            "site_id")));

    @Test
    void depthCountsAfterSubqueriesAreMerged() {
        assertThat(compileNested(1).fragments()).hasSize(1);
        assertThatThrownBy(() -> compileNested(2)).isInstanceOfSatisfying(CarpoolException.class, error -> {
            assertThat(error.getCode()).isEqualTo(ErrorCode.STATEMENT_TOO_COMPLEX);
            assertThat(error).hasMessageContaining("350 levels");
        });
    }

    /** Compiles on a stack as large as a coordinator's. */
    private static CompiledQuery compileNested(int subqueryCount) {
        String source = "sales";
        for (int index = 0; index < subqueryCount; index++) {
            source = "(SELECT note%s AS note FROM %s) AS nested".formatted(" || 'x'".repeat(280), source);
        }
        String sql = "SELECT count(*) FROM %s WHERE note = 'y'".formatted(source);
        return CarpoolException.joinOrThrow(CompletableFuture.supplyAsync(
                () -> new SqlCompiler(CATALOG).compile(sql, new QueryContext(0, "UTC", List.of())),
                task -> Thread.ofPlatform().stackSize(16 << 20).start(task)));
    }
}
