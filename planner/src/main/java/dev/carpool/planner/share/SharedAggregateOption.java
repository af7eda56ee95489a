package dev.carpool.planner.share;

import dev.carpool.planner.cost.ScanPrice;
import dev.carpool.planner.cost.SizeEstimate;
import dev.carpool.planner.cost.TableProfile.SiteVolume;
import dev.carpool.planner.share.CandidateGenerator.Candidate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shared aggregate that a window might choose, and the requests that it can serve. Different options can be evaluated
 * concurrently.
 */
final class SharedAggregateOption {
    final Candidate candidate;
    final boolean isDated;

    private final SizeEstimate estimate;
    private final double[] siteRowCounts;
    private List<Member> members;

    /** A request in the search. Its site and day masks have the same lengths as those of the other members. */
    static final class Member {
        final Request request;
        final AccessPattern pattern;
        final long[] sites;
        final long[] days;
        final ScanPrice scanPrice;
        final double ownCost;
        final double maxWaitBytes;
        boolean isAssigned;

        Member(
                Request request,
                AccessPattern pattern,
                long[] sites,
                long[] days,
                ScanPrice scanPrice,
                double maxWaitBytes) {
            this.scanPrice = scanPrice;
            ownCost = request.getOwnCost(scanPrice);
            this.request = request;
            this.pattern = pattern;
            this.sites = sites;
            this.days = days;
            this.maxWaitBytes = maxWaitBytes;
        }
    }

    /** Some members of an option, and the cost that they save by sharing it. */
    record MemberSubset(SharedAggregateOption option, List<Member> members, double saving) {}

    /** {@code share} is the member's own cost over the cost of the shared aggregate on the member's sites and dates. */
    private record RankedMember(Member member, double share) {}

    /** {@code siteRowCounts} is indexed like the members' site masks. */
    SharedAggregateOption(
            Candidate candidate, boolean isDated, SizeEstimate estimate, List<Member> members, double[] siteRowCounts) {
        this.candidate = candidate;
        this.isDated = isDated;
        this.estimate = estimate;
        this.members = members;
        this.siteRowCounts = siteRowCounts;
    }

    /** A shared aggregate costs at least its part for any one member, so it saves cost only if the members' shares exceed 1. */
    static boolean canSaveCost(SizeEstimate estimate, List<Member> members) {
        double totalShare = 0;
        for (int index = 0; index < members.size() && totalShare <= 1; index++) {
            totalShare += getShare(estimate, members.get(index));
        }
        return totalShare > 1;
    }

    /** Drops the members that would wait too long, and puts those first that fill most of the shared aggregate. */
    void rankMembers() {
        List<RankedMember> ranked = new ArrayList<>(members.size());
        for (Member member : members) {
            if (estimate.getBytes(member.request.volume, member.request.dayCount) <= member.maxWaitBytes) {
                ranked.add(new RankedMember(member, getShare(estimate, member)));
            }
        }
        ranked.sort(Comparator.comparingDouble(member -> -member.share));
        members = new ArrayList<>(ranked.size());
        ranked.forEach(member -> members.add(member.member));
    }

    /** Takes the prefix of the members that saves most, then every member that it contains at no further cost. */
    @Nullable
    MemberSubset evaluate() {
        members.removeIf(member -> member.isAssigned);
        if (members.size() < 2) {
            return null;
        }
        // The prefixes' extents are nested, so each member is contained in all of them from some index on.
        List<Extent> extents = new ArrayList<>();
        int[] firstExtents = new int[members.size()];
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if (extents.isEmpty() || !extents.getLast().contains(member)) {
                extents.add(new Extent(extents.isEmpty() ? null : extents.getLast(), member));
            }
            firstExtents[index] = findFirstContaining(extents, member);
            extents.get(firstExtents[index]).gain += member.ownCost;
        }
        int best = -1;
        double bestSaving = 0;
        double gain = 0;
        for (int index = 0; index < extents.size(); index++) {
            gain += extents.get(index).gain;
            if (gain - extents.get(index).cost > bestSaving) {
                best = index;
                bestSaving = gain - extents.get(index).cost;
            }
        }
        List<Member> chosen = new ArrayList<>();
        for (int index = 0; index < members.size(); index++) {
            if (firstExtents[index] <= best) {
                chosen.add(members.get(index));
            }
        }
        return chosen.size() < 2 ? null : new MemberSubset(this, chosen, bestSaving);
    }

    private static double getShare(SizeEstimate estimate, Member member) {
        return member.ownCost
                / Math.max(1, estimate.getCost(member.request.volume, member.request.dayCount, member.scanPrice));
    }

    private static int findFirstContaining(List<Extent> extents, Member member) {
        int low = 0;
        int high = extents.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (extents.get(middle).contains(member)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static boolean containsAll(long[] set, long[] subset) {
        for (int index = 0; index < set.length; index++) {
            if ((subset[index] & ~set[index]) != 0) {
                return false;
            }
        }
        return true;
    }

    /** The sites and days of a prefix of the members. */
    private final class Extent {
        final long[] sites;
        final long[] days;
        final SiteVolume volume;
        final double cost;

        /** The own costs of the members for which this is the first extent that contains them. */
        double gain;

        Extent(@Nullable Extent previous, Member member) {
            sites = Arrays.copyOf(previous == null ? member.sites : previous.sites, member.sites.length);
            days = Arrays.copyOf(previous == null ? member.days : previous.days, member.days.length);
            SiteVolume grown = previous == null ? member.request.volume : previous.volume;
            for (int word = 0; word < sites.length; word++) {
                for (long added = member.sites[word] & ~sites[word]; added != 0; added &= added - 1) {
                    grown = grown.add(
                            SiteVolume.of(siteRowCounts[word * Long.SIZE + Long.numberOfTrailingZeros(added)]));
                }
                sites[word] |= member.sites[word];
            }
            int dayCount = 0;
            for (int word = 0; word < days.length; word++) {
                days[word] |= member.days[word];
                dayCount += Long.bitCount(days[word]);
            }
            volume = grown;
            cost = estimate.getCost(volume, dayCount, member.scanPrice);
        }

        boolean contains(Member member) {
            return containsAll(days, member.days) && containsAll(sites, member.sites);
        }
    }
}
