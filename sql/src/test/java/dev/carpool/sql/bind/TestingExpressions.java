package dev.carpool.sql.bind;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/** Generates well-typed random expressions over the table "samples". */
final class TestingExpressions {
    private static final int MAX_DEPTH = 4;
    private static final Pattern SYMBOL = Pattern.compile("#([A-Z])");

    /** The leaves and the productions of each symbol: numeric, integer, float, boolean, text, timestamp, interval. */
    private static final Map<String, List<String>> GRAMMAR = Map.of(
            "N",
                    List.of(
                            "n2;n3;nw;#K;#K;i8::numeric",
                            "#N + #N;#N - #I;#N * #N;#N / #N;#I / #N;#N % #N;-#N;abs(#N);round(#N, 2);round(#N);trunc(#N, 1);floor(#N / 7);ceil(#N);coalesce(#N, #N);"
                                    + "coalesce(#N, #I);CASE WHEN #B THEN #N ELSE #N END;CASE WHEN #B THEN #I WHEN #B THEN #N END;nullif(#N, #N);greatest(#N, #N);least(#N, #I);"
                                    + "sqrt(abs(#N));ln(abs(#N) + 1);log(abs(#N) + 0.5);exp(#N % 9);power(#N % 30, #I % 4);power(abs(#N % 50), #N % 3);#N::numeric(36, 3);#F::numeric;"
                                    + "extract(epoch FROM #D);extract(hour FROM #D);extract(epoch FROM #V)"),
            "I",
                    List.of(
                            "i2;i4;j4;3;0;(-4);1000;12::bigint",
                            "#I + #I;#I * #I;#I / #I;#I % #I;-#I;(#N % 1000)::int;length(#T);coalesce(#I, #I);CASE WHEN #B THEN #I ELSE #I END;#D::date - #D::date;#B::int;nullif(#I, #I)"),
            "F",
                    List.of(
                            "f8;f4;#K::float8",
                            "#N::float8;#F + #N;#F * #F;#F / #I;#N::real;round(#F::float8);sqrt(abs(#F));coalesce(#F, #N);floor(#F);date_part('second', #D)"),
            "B",
                    List.of(
                            "fl;i4 > 5;n2 < n3",
                            "#N < #N;#N = #N;#I >= #N;#F > #N;#T < #T;#D <= #D;#V > #V;#B AND #B;#B OR #B;NOT #B;#N IS NULL;#N IN (0, 2.5, #N);#N BETWEEN #I AND #N;#N IS DISTINCT FROM #N;#T LIKE '%0%'"),
            "T",
                    List.of(
                            "tx;vc;ty",
                            "#N::text;#F::text;#D::text;#V::text;#T || #N;upper(#T);left(#T, (#I % 9)::int);concat(#N, #B, #D);to_char(#D, 'YYYY-IW Dy HH12');to_char(#N, 'FM999,990.09');to_char(#N, 'S9999.9');coalesce(#T, #T)"),
            "D",
                    List.of(
                            "da;ts;tu;ts::timestamptz;(date '2026-03-29');(timestamp '2026-10-25 02:30');(timestamptz '2026-03-29 00:30Z')",
                            "#D + #V;#D - #V;#D::date + (#I % 400)::int;#D::date;#D::timestamp;#D::timestamptz;date_trunc('week', #D);date_trunc('hour', #D);date_trunc('day', #D);#D AT TIME ZONE 'Asia/Kathmandu';greatest(#D, #D);coalesce(#D, #D)"),
            "V",
                    List.of(
                            "iv;(interval '1 month');(interval '-25 hours');(interval '1 day 1 second')",
                            "#V + #V;-#V;#V * (#N % 20);#V / 7;#D::timestamp - #D;age(#D, #D);justify_interval(#V);justify_days(#V);justify_hours(#V)"));

    private final Random random;

    TestingExpressions(Random random) {
        this.random = random;
    }

    String createAny() {
        return create(pick("N;N;N;N;I;F;B;B;T;T;D;V"), 1 + random.nextInt(MAX_DEPTH));
    }

    private String create(String symbol, int depth) {
        if (symbol.equals("K")) {
            return "("
                    + new BigDecimal(new BigInteger(1 + random.nextInt(50), random), random.nextInt(9))
                            .multiply(BigDecimal.valueOf(random.nextBoolean() ? 1 : -1))
                            .toPlainString()
                    + "::numeric)";
        }
        String production = pick(GRAMMAR.get(symbol).get(depth <= 0 ? 0 : 1));
        return "("
                + SYMBOL.matcher(production).replaceAll(match -> create(match.group(1), depth - 1 - random.nextInt(2)))
                + ")";
    }

    private String pick(String alternatives) {
        String[] choices = alternatives.split(";", -1);
        return choices[random.nextInt(choices.length)];
    }
}
