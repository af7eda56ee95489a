package dev.carpool.gateway.session;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads a prepared statement's {@code 'now'} and {@code 'today'} again after DDL on its relations, as PostgreSQL's new analysis does. */
final class RelativeLiterals {
    private static final Pattern RELATIVE_LITERAL = Pattern.compile("(?i)'\\s*(now|today|tomorrow|yesterday)");

    /** By the identity of each prepared statement that has such a literal. */
    private final Map<PreparedQuery, Analysis> analyses = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .<PreparedQuery, Analysis>build()
            .asMap();

    private final ClusterQueries queries;
    private final Supplier<RelationSet> relations;

    private record Analysis(List<Object> definitions, String timeZone, long nowMicros) {}

    RelativeLiterals(ClusterQueries queries, Supplier<RelationSet> relations) {
        this.queries = queries;
        this.relations = relations;
    }

    void addStatement(PreparedQuery prepared) {
        if ((prepared.statement() instanceof SessionStatement.Query
                        || prepared.statement() instanceof SessionStatement.TableStatement)
                && RELATIVE_LITERAL.matcher(getSql(prepared)).find()) {
            analyses.put(
                    prepared, new Analysis(describeDefinitions(prepared), prepared.timeZone(), prepared.nowMicros()));
        }
    }

    /** Returns the statement with the zone and the time of its latest analysis. */
    PreparedQuery renewLiterals(PreparedQuery prepared, String timeZone) {
        Analysis analysis = analyses.get(prepared);
        if (analysis == null) {
            return prepared;
        }
        List<Object> definitions = describeDefinitions(prepared);
        if (!definitions.equals(analysis.definitions)) {
            analysis = new Analysis(definitions, timeZone, queries.getNowMicros());
            analyses.put(prepared, analysis);
        }
        return new PreparedQuery(
                prepared.source(),
                prepared.declaredTypes(),
                prepared.parameterTypes(),
                prepared.fields(),
                analysis.timeZone,
                analysis.nowMicros);
    }

    private List<Object> describeDefinitions(PreparedQuery prepared) {
        queries.synchronizeSchema(getSql(prepared));
        return relations
                .get()
                .describeDefinitions(Lexer.tokenize(getSql(prepared)).stream()
                        .filter(Token::isIdentifier)
                        .map(Token::text)
                        .collect(Collectors.toSet()));
    }

    private static String getSql(PreparedQuery prepared) {
        return prepared.statement() instanceof SessionStatement.Query query
                ? query.sql()
                : prepared.source().messageSql();
    }
}
