package dev.carpool.hub.store;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.storage.Database;

/**
 * The dependencies from which {@link HubStore} and {@link SiteRegistry} construct the components of the store. A
 * simulation replaces the sites and the clocks.
 *
 * @param maxChangeBytes the decoded size above which a table's changes are not appended to its log. The segments of their
 *     dates are dropped instead.
 */
record StoreServices(
        Catalog catalog,
        StoreSettings settings,
        Database database,
        SiteGateway gateway,
        ReferenceStore references,
        WorkerPool workers,
        FragmentEvaluator evaluator,
        StoreClock clock,
        long maxChangeBytes) {}
