package dev.carpool.bench.workload;

import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.data.WeightedSampler;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.SplittableRandom;

/** An inclusive date range. The factories draw the ranges that people ask for, recent ones more often. */
record Period(LocalDate first, LocalDate last) {
    static final int MAX_SHORT_DAYS = 31;

    private static final WeightedSampler LENGTH_KINDS = new WeightedSampler(8, 22, 28, 18, 15, 6, 3);
    private static final WeightedSampler EDIT_KINDS = new WeightedSampler(35, 20, 15, 15, 15);
    private static final WeightedSampler SHORT_KINDS = new WeightedSampler(14, 14, 20, 8, 14, 12, 8, 4, 6);
    private static final WeightedSampler LONG_KINDS = new WeightedSampler(30, 30, 15, 12, 8, 5);

    /** Draws a range that a dashboard shows. */
    static Period drawRecent(LocalDate today, SplittableRandom random) {
        return random.nextDouble() < 0.8 ? drawShort(today, random) : drawLong(today, random);
    }

    /** Draws a range of at most MAX_SHORT_DAYS. */
    private static Period drawShort(LocalDate today, SplittableRandom random) {
        LocalDate yesterday = today.minusDays(1);
        LocalDate monday = today.with(DayOfWeek.MONDAY);
        return switch (SHORT_KINDS.sampleIndex(random)) {
            case 0 -> new Period(today, today);
            case 1 -> endOn(yesterday, 1);
            case 2 -> endOn(yesterday, 7);
            case 3 -> new Period(monday, today);
            case 4 -> endOn(monday.minusWeeks(drawAge(random, 52)).minusDays(1), 7);
            case 5 -> endOn(yesterday, 28);
            case 6 -> new Period(today.withDayOfMonth(1), today);
            case 7 -> {
                LocalDate last =
                        today.withDayOfMonth(1).minusMonths(drawAge(random, 12)).minusDays(1);
                yield new Period(last.withDayOfMonth(1), last);
            }
            default -> endOn(today.minusDays(Randomness.nextZipfIndex(random, 365)), random.nextInt(1, 22));
        };
    }

    /** Draws a range of several weeks, up to a year. */
    static Period drawLong(LocalDate today, SplittableRandom random) {
        LocalDate sunday = today.with(DayOfWeek.MONDAY).minusDays(1);
        return switch (LONG_KINDS.sampleIndex(random)) {
            case 0 -> endOn(sunday, 8 * 7);
            case 1 -> endOn(sunday, 13 * 7);
            case 2 -> new Period(today.withDayOfMonth(1).minusMonths(2), today);
            case 3 -> endOn(today.minusDays(Randomness.nextZipfIndex(random, 180)), random.nextInt(35, 183));
            case 4 -> new Period(today.withDayOfYear(1), today);
            default -> endOn(sunday, 52 * 7);
        };
    }

    /** Returns the dates on which the data has rows, the live date included. */
    static Period getHistory(ChainSpec spec) {
        return new Period(spec.getFirstDate(), spec.getLiveDate());
    }

    static Period endOn(LocalDate last, int dayCount) {
        return new Period(last.minusDays(dayCount - 1), last);
    }

    /** Draws a range of a day to a year, anywhere within this one. */
    Period drawAnyPart(SplittableRandom random) {
        return switch (LENGTH_KINDS.sampleIndex(random)) {
            case 0 -> drawPart(1, random);
            case 1 -> drawPart(7, random);
            case 2 -> drawPart(random.nextInt(2, 43), random);
            case 3 -> {
                LocalDate monthStart = drawPart(1, random).first.withDayOfMonth(1);
                yield new Period(monthStart, monthStart.plusMonths(1).minusDays(1));
            }
            case 4 -> drawPart(random.nextInt(56, 93), random);
            case 5 -> drawPart(random.nextInt(93, 200), random);
            default -> drawPart(365, random);
        };
    }

    /** Draws a range of dayCount days within this one, or returns this one if it is shorter. */
    Period drawPart(int dayCount, SplittableRandom random) {
        return dayCount >= getDayCount()
                ? this
                : endOn(last.minusDays(random.nextInt(getDayCount() - dayCount + 1)), dayCount);
    }

    /** Draws the range that an analyst looks at after this one. */
    Period drawNext(Period history, SplittableRandom random) {
        Period next = switch (EDIT_KINDS.sampleIndex(random)) {
            case 0 -> history.drawAnyPart(random);
            case 1 -> getPrevious();
            case 2 -> getLastYear();
            case 3 -> endOn(last, 2 * getDayCount());
            default -> drawPart(Math.ceilDiv(getDayCount(), 3), random);
        };
        return next.first.isBefore(history.first) ? history.drawAnyPart(random) : next;
    }

    int getDayCount() {
        return (int) ChronoUnit.DAYS.between(first, last) + 1;
    }

    /** Returns the last maxDayCount days. */
    Period limitDays(int maxDayCount) {
        return endOn(last, Math.min(maxDayCount, getDayCount()));
    }

    /** The range of the same length that ends the day before this one starts. */
    Period getPrevious() {
        return endOn(first.minusDays(1), getDayCount());
    }

    /** The same weekdays one year earlier. */
    Period getLastYear() {
        return new Period(first.minusWeeks(52), last.minusWeeks(52));
    }

    String toSql() {
        return first.equals(last)
                ? "= DATE '%s'".formatted(first)
                : "BETWEEN DATE '%s' AND DATE '%s'".formatted(first, last);
    }

    private static int drawAge(SplittableRandom random, int count) {
        return random.nextBoolean() ? 0 : Randomness.nextZipfIndex(random, count);
    }
}
