package dev.carpool.core.fairness;

import dev.carpool.core.config.QuerySettings;

/** The largest answer, and the setting that determines it. */
public record ResultLimit(String settingName, long mib) {
    public static final String ADVICE =
            "add a filter, an aggregate or a LIMIT, or have an operator raise " + UserLimits.MAX_RESULT_MIB;

    /** {@code userMib} is {@link UserLimits#maxResultMib}. */
    public static ResultLimit choose(long clusterMib, long userMib) {
        return userMib == 0
                ? new ResultLimit(QuerySettings.RESULT_MAX_MIB.getKey(), clusterMib)
                : new ResultLimit(UserLimits.MAX_RESULT_MIB, userMib);
    }

    public long getBytes() {
        return mib << 20;
    }

    public String formatSetting() {
        return settingName + "=" + mib;
    }
}
