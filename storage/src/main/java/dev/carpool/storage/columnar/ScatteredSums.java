package dev.carpool.storage.columnar;

/** Adds vectors to the accumulators of each row's group. One loop handles several vectors, so that it finds a group once. */
final class ScatteredSums {
    private ScatteredSums() {}

    /** Adds {@code vectors[i][row]} to {@code sums[positions[row] + offsets[i]]}, for one to four vectors. */
    static void add(long[] sums, long[] positions, int count, long[][] vectors, int[] offsets) {
        switch (vectors.length) {
            case 1 -> addOne(sums, positions, count, vectors, offsets);
            case 2 -> addTwo(sums, positions, count, vectors, offsets);
            case 3 -> addThree(sums, positions, count, vectors, offsets);
            default -> addFour(sums, positions, count, vectors, offsets);
        }
    }

    private static void addOne(long[] sums, long[] positions, int count, long[][] vectors, int[] offsets) {
        long[] first = vectors[0];
        int firstOffset = offsets[0];
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row];
            sums[position + firstOffset] += first[row];
        }
    }

    private static void addTwo(long[] sums, long[] positions, int count, long[][] vectors, int[] offsets) {
        long[] first = vectors[0];
        int firstOffset = offsets[0];
        long[] second = vectors[1];
        int secondOffset = offsets[1];
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row];
            sums[position + firstOffset] += first[row];
            sums[position + secondOffset] += second[row];
        }
    }

    private static void addThree(long[] sums, long[] positions, int count, long[][] vectors, int[] offsets) {
        long[] first = vectors[0];
        int firstOffset = offsets[0];
        long[] second = vectors[1];
        int secondOffset = offsets[1];
        long[] third = vectors[2];
        int thirdOffset = offsets[2];
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row];
            sums[position + firstOffset] += first[row];
            sums[position + secondOffset] += second[row];
            sums[position + thirdOffset] += third[row];
        }
    }

    private static void addFour(long[] sums, long[] positions, int count, long[][] vectors, int[] offsets) {
        long[] first = vectors[0];
        int firstOffset = offsets[0];
        long[] second = vectors[1];
        int secondOffset = offsets[1];
        long[] third = vectors[2];
        int thirdOffset = offsets[2];
        long[] fourth = vectors[3];
        int fourthOffset = offsets[3];
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row];
            sums[position + firstOffset] += first[row];
            sums[position + secondOffset] += second[row];
            sums[position + thirdOffset] += third[row];
            sums[position + fourthOffset] += fourth[row];
        }
    }
}
