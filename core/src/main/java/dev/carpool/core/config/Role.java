package dev.carpool.core.config;

/** The job of a node. */
public enum Role {
    COORDINATOR,
    HUB,
    SITE
}
