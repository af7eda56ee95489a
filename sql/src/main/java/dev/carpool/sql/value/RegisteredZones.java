package dev.carpool.sql.value;

import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Creates a {@link ZoneId} from rules, which the JDK does only through a provider. A provider cannot be removed. */
final class RegisteredZones {
    private static final Map<String, ZoneId> ZONES_BY_ID = new ConcurrentHashMap<>();

    private RegisteredZones() {}

    /** Returns the zone with id, which it registers on first use. Rules without transitions give a fixed offset. */
    static ZoneId registerZone(String id, Supplier<ZoneRules> rules) {
        return ZONES_BY_ID.computeIfAbsent(id, _ -> {
            ZoneRulesProvider.registerProvider(new Provider(id, rules.get()));
            return ZoneId.of(id).normalized();
        });
    }

    private static final class Provider extends ZoneRulesProvider {
        private final String id;
        private final ZoneRules rules;

        Provider(String id, ZoneRules rules) {
            this.id = id;
            this.rules = rules;
        }

        @Override
        protected Set<String> provideZoneIds() {
            return Set.of(id);
        }

        @Override
        protected ZoneRules provideRules(String zoneId, boolean forCaching) {
            return rules;
        }

        @Override
        protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
            return new TreeMap<>(Map.of("1", rules));
        }
    }
}
