package dev.carpool.coordinator.roles;

import dev.carpool.core.IntRanges;
import org.jspecify.annotations.Nullable;

/** One attribute in CREATE ROLE or ALTER ROLE. A null value removes it. */
public sealed interface RoleOption {
    record Login(boolean canLogin) implements RoleOption {}

    record Inherit(boolean inherits) implements RoleOption {}

    record Password(@Nullable String scramVerifier) implements RoleOption {}

    record Sites(@Nullable IntRanges sites) implements RoleOption {}

    record LdapGroup(@Nullable String distinguishedName) implements RoleOption {}

    /** A default of the role's sessions. Without a name, it removes all of them. */
    record Default(@Nullable String name, @Nullable String value) implements RoleOption {}
}
