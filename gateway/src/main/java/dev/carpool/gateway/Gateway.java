package dev.carpool.gateway;

import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.gateway.activity.ActivityService;
import dev.carpool.gateway.activity.SiteMetrics;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.http.ConsoleRoutes;
import dev.carpool.gateway.http.CostRoutes;
import dev.carpool.gateway.http.HistoryRoutes;
import dev.carpool.gateway.http.MembershipRoutes;
import dev.carpool.gateway.http.QueryRoutes;
import dev.carpool.gateway.http.RestoreRoutes;
import dev.carpool.gateway.http.SessionRoutes;
import dev.carpool.gateway.http.StatusRoutes;
import dev.carpool.gateway.http.TableRoutes;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.gateway.postgres.PostgresServer;
import dev.carpool.transport.http.Routes;

/** A coordinator's client protocols: the HTTP API, the web console and the PostgreSQL protocol. */
public final class Gateway {
    private Gateway() {}

    /** Implements {@link CoordinatorNode.ClientProtocols}. */
    public static AutoCloseable start(CoordinatorNode.Services services, Routes routes) {
        MembershipRoutes.addTo(
                routes,
                services.membership(),
                services.log(),
                services.queries().getRoles());
        CatalogDatabase catalog = new CatalogDatabase();
        new RestoreRoutes(services).addTo(routes);
        ActivityService activity = new ActivityService(services);
        routes.addScrapeListener(new SiteMetrics(services)::updateGauges);
        new StatusRoutes(services, activity).addTo(routes);
        Runnable checkServing = () -> {
            services.log().checkNotRestored();
            services.log().checkLease();
        };
        routes.addWithPrecondition(checkServing, () -> {
            new QueryRoutes(services, catalog, activity).addTo(routes);
            new TableRoutes(services.queries(), catalog, services.audit()).addTo(routes);
            new HistoryRoutes(services, activity).addTo(routes);
            new CostRoutes(services.queries(), catalog, activity).addTo(routes);
            new UserRoutes(services.users(), services.audit()).addTo(routes);
        });
        routes.addWithPrecondition(
                services.log()::checkLease,
                () -> new SessionRoutes(services.users().getSessions(), services.logins(), services.audit())
                        .addTo(routes));
        ConsoleRoutes.addTo(routes);
        return PostgresServer.start(services, catalog, activity);
    }
}
