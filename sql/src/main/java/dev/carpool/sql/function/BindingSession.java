package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.RoleContext;
import dev.carpool.sql.plan.ClockUse;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.LegacyZones;
import dev.carpool.sql.value.TimeZones;
import dev.carpool.sql.value.Types;
import dev.carpool.storage.value.LegacyLiterals;
import dev.carpool.storage.value.TimeUnit;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one statement that expression construction reads and records. It is a scoped value, since any
 * conversion of a literal can need the time zone or decide the type of a parameter.
 */
public final class BindingSession {
    private static final ScopedValue<BindingSession> CURRENT = ScopedValue.newInstance();

    private static final long MAX_FOLDED_LENGTH = 1 << 23;
    private static final Duration MAX_FOLDING_TIME = Duration.ofSeconds(5);

    private final ZoneId zone;
    private final long nowMicros;
    private final boolean escapesBytea;
    private final boolean usesPeriods;
    private final @Nullable RoleContext roles;
    private final Map<Integer, SqlType> inferredParameterTypes = new HashMap<>();
    private final Set<Expression> namedValues = Collections.newSetFromMap(new IdentityHashMap<>());
    private final IdentityHashMap<Expression, List<Integer>> declaredModifiers = new IdentityHashMap<>();
    private final IdentityHashMap<Expression, List<Expression>> modifierSources = new IdentityHashMap<>();
    private ZoneId literalZone;
    private long literalMicros;
    private boolean isInView;
    private ClockUse clockUse = ClockUse.NONE;
    private long foldedLength;
    private long foldingNanos;

    public BindingSession(QueryContext context) {
        this(context, true);
    }

    public BindingSession(QueryContext context, boolean usesPeriods) {
        this.usesPeriods = usesPeriods;
        zone = TimeZones.parseSessionZone(context.timeZone());
        literalZone = context.literalTimeZone() == null ? zone : TimeZones.parseSessionZone(context.literalTimeZone());
        nowMicros = context.nowMicros();
        literalMicros = context.literalMicros();
        escapesBytea = context.escapesBytea();
        roles = context.namespace().roles();
    }

    /** Runs an action with this session as the current one. */
    public <T> T run(Supplier<T> action) {
        return ScopedValue.where(CURRENT, this).call(action::get);
    }

    /** Returns the current role, or the user who has signed in; nothing if the query's namespace has neither. */
    static Optional<String> findUserName(boolean isSessionUser) {
        return Optional.ofNullable(CURRENT.isBound() ? CURRENT.get().roles : null)
                .map(context -> isSessionUser ? context.sessionUser() : context.currentUser());
    }

    /** Returns the time zone of the current session, or UTC outside a session. */
    static ZoneId getZone() {
        return CURRENT.isBound() ? CURRENT.get().zone : ZoneOffset.UTC;
    }

    /** Returns the zone of a timestamptz literal without an offset. A view or a prepared statement keeps the zone of its creation. */
    static ZoneId getLiteralZone() {
        return CURRENT.isBound() ? CURRENT.get().literalZone : ZoneOffset.UTC;
    }

    /** Binds a stored view with its own {@link #getLiteralZone} and {@link #readLiteralNow}. Null and 0 select those of the session. */
    public static <T> T runWithLiteralContext(@Nullable String timeZone, long creationMicros, Supplier<T> action) {
        BindingSession session = CURRENT.get();
        ZoneId previous = session.literalZone;
        long previousMicros = session.literalMicros;
        boolean wasInView = session.isInView;
        session.literalMicros = creationMicros;
        session.literalZone =
                timeZone == null ? session.zone : TimeZones.parseSessionZone(LegacyZones.rewriteSessionZone(timeZone));
        session.isInView = true;
        try {
            return action.get();
        } finally {
            session.literalZone = previous;
            session.literalMicros = previousMicros;
            session.isInView = wasInView;
        }
    }

    /** Applies parser to the text of a literal. In a stored view, it does so through {@link LegacyLiterals#parseViewLiteral}. */
    public static <T> T parseLiteral(String text, SqlType type, TimeUnit defaultUnit, Function<String, T> parser) {
        return CURRENT.isBound() && CURRENT.get().isInView
                ? LegacyLiterals.parseViewLiteral(text, type, defaultUnit, parser)
                : parser.apply(text);
    }

    /** Records a column that the text names. Folding may remove it from the plan. */
    public static void recordNamedValue(Expression value) {
        CURRENT.get().namedValues.add(value);
    }

    public Set<Expression> getNamedValues() {
        return namedValues;
    }

    /** Records the type modifiers that a column or a cast gives to value. Two different lists cancel each other. */
    public static <T extends Expression> T recordModifiers(T value, List<Integer> modifiers) {
        CURRENT.get()
                .declaredModifiers
                .merge(value, modifiers, (first, second) -> first.equals(second) ? first : List.of());
        return value;
    }

    /** Records that value has the type modifiers of its sources, if all have the same. */
    public static Expression recordModifierSources(Expression value, List<Expression> sources) {
        if (!sources.contains(value)) {
            CURRENT.get().modifierSources.putIfAbsent(value, sources);
        }
        return value;
    }

    public Optional<List<? extends Expression>> findModifierSources(Expression value) {
        return Optional.ofNullable(modifierSources.get(value));
    }

    public Optional<List<Integer>> findModifiers(Expression value) {
        return Optional.ofNullable(declaredModifiers.get(value));
    }

    static boolean escapesBytea() {
        return CURRENT.isBound() && CURRENT.get().escapesBytea;
    }

    /** Returns whether measures under date conditions become one fragment for each period. */
    public static boolean usesPeriods() {
        return !CURRENT.isBound() || CURRENT.get().usesPeriods;
    }

    public static boolean isUtc() {
        return getZone().equals(ZoneOffset.UTC);
    }

    /** Returns {@code now()} in UTC, and records that the statement depends on it. */
    static LocalDateTime readNow() {
        BindingSession session = CURRENT.get();
        session.clockUse = ClockUse.INSTANT;
        return DateTimes.ofEpochMicros(session.nowMicros);
    }

    /** Returns {@code current_date}, and records that the statement depends on it. */
    static LocalDate readCurrentDate() {
        BindingSession session = CURRENT.get();
        session.clockUse = session.clockUse == ClockUse.NONE ? ClockUse.DATE : session.clockUse;
        return DateTimes.toLocal(DateTimes.ofEpochMicros(session.nowMicros), session.zone)
                .toLocalDate();
    }

    /** Returns the literal {@code 'now'} in UTC. A view or a prepared statement keeps the time of its creation. */
    static LocalDateTime readLiteralNow() {
        LocalDateTime now = readNow();
        long creationMicros = CURRENT.get().literalMicros;
        return creationMicros == 0 ? now : DateTimes.ofEpochMicros(creationMicros);
    }

    /** Folds a constant call within the statement's budget, since a short statement can ask for any amount of work. */
    static Literal fold(Supplier<Literal> evaluation) {
        if (!CURRENT.isBound()) {
            return evaluation.get();
        }
        BindingSession session = CURRENT.get();
        if (session.foldedLength > MAX_FOLDED_LENGTH || session.foldingNanos > MAX_FOLDING_TIME.toNanos()) {
            throw fail(
                    STATEMENT_TOO_COMPLEX,
                    "the statement's constant expressions need more than %d characters or %d s",
                    MAX_FOLDED_LENGTH,
                    MAX_FOLDING_TIME.toSeconds());
        }
        long startNanos = EvaluationBudget.readCpuNanos();
        try {
            Literal result = evaluation.get();
            session.foldedLength += String.valueOf(result.text()).length();
            return result;
        } finally {
            session.foldingNanos += EvaluationBudget.readCpuNanos() - startNanos;
        }
    }

    static void inferParameterType(int number, SqlType type) {
        CURRENT.get().inferredParameterTypes.putIfAbsent(number, Types.removeModifiers(type));
    }

    public Optional<SqlType> findParameterType(int number) {
        return Optional.ofNullable(inferredParameterTypes.get(number));
    }

    public ClockUse getClockUse() {
        return clockUse;
    }
}
