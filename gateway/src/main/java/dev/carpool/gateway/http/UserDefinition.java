package dev.carpool.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A user in the bodies of {@code /v1/users}.
 *
 * @param sites the ids of the only sites that the user may read; null for all
 * @param privileges as in the verifiers of users.json. Its sites are range bounds there, which cannot be told from ids, so
 *     they are refused.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record UserDefinition(
        String name,
        User.UserRole role,
        @Nullable Integer siteId,
        String tokenSha256,
        String scramVerifier,
        User.@Nullable Verifiers previous,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        Map<String, String> settings,

        @JsonSetter(contentNulls = Nulls.FAIL) @Nullable List<Integer> sites,
        @JsonSetter(contentNulls = Nulls.FAIL) @Nullable Map<String, Set<String>> tables,
        @Nullable Privileges privileges) {

    public static UserDefinition of(User user) {
        IntRanges siteIds = user.privileges().sites();
        return new UserDefinition(
                user.name(),
                user.role(),
                user.siteId(),
                user.tokenSha256(),
                user.scramVerifier(),
                user.previous(),
                user.settings(),
                siteIds == null ? null : siteIds.stream().boxed().toList(),
                user.privileges().tables(),
                null);
    }

    public User toUser() {
        Privileges nested = Objects.requireNonNullElse(privileges, Privileges.ALL);
        if (nested.sites() != null || (nested.tables() != null && tables != null)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "privileges of user %s is ambiguous; give the site ids in \"sites\" and the tables in \"tables\", beside \"name\""
                            .formatted(name));
        }
        if (sites != null && sites.stream().anyMatch(id -> id < 0 || id == Integer.MAX_VALUE)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "sites=%s of user %s are not site ids".formatted(sites, name));
        }
        if (role == User.UserRole.SOURCE && siteId == null) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "User %s is a source, and needs a site_id".formatted(name));
        }
        return new User(
                name,
                role,
                Objects.requireNonNullElse(siteId, 0),
                tokenSha256,
                scramVerifier,
                previous,
                settings,
                new Privileges(
                        sites == null ? null : IntRanges.from(sites.stream().mapToInt(Integer::intValue)),
                        tables == null ? nested.tables() : tables));
    }
}
