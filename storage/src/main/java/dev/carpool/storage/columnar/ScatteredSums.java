package dev.carpool.storage.columnar;

/**
 * Adds vectors to adjacent accumulators of each row's group. One loop handles several vectors, so that it finds a group and
 * checks its bounds once.
 */
final class ScatteredSums {
    private ScatteredSums() {}

    /** Adds {@code vectors[i][row]} to {@code sums[positions[row] + offset + i]}, for one to four vectors. */
    static void add(long[] sums, long[] positions, int count, long[][] vectors, int offset) {
        switch (vectors.length) {
            case 1 -> addOne(sums, positions, count, vectors, offset);
            case 2 -> addTwo(sums, positions, count, vectors, offset);
            case 3 -> addThree(sums, positions, count, vectors, offset);
            default -> addFour(sums, positions, count, vectors, offset);
        }
    }

    private static void addOne(long[] sums, long[] positions, int count, long[][] vectors, int offset) {
        long[] first = vectors[0];
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row] + offset;
            sums[position] += first[row];
        }
    }

    private static void addTwo(long[] sums, long[] positions, int count, long[][] vectors, int offset) {
        long[] first = vectors[0];
        long[] second = vectors[1];
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row] + offset;
            sums[position] += first[row];
            sums[position + 1] += second[row];
        }
    }

    private static void addThree(long[] sums, long[] positions, int count, long[][] vectors, int offset) {
        long[] first = vectors[0];
        long[] second = vectors[1];
        long[] third = vectors[2];
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row] + offset;
            sums[position] += first[row];
            sums[position + 1] += second[row];
            sums[position + 2] += third[row];
        }
    }

    private static void addFour(long[] sums, long[] positions, int count, long[][] vectors, int offset) {
        long[] first = vectors[0];
        long[] second = vectors[1];
        long[] third = vectors[2];
        long[] fourth = vectors[3];
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row] + offset;
            sums[position] += first[row];
            sums[position + 1] += second[row];
            sums[position + 2] += third[row];
            sums[position + 3] += fourth[row];
        }
    }
}
