# The exchange among hubs

## Question

The one-shard benchmark has one hub, so it sends no partial result to another, and its hub is no standby. One machine cannot hold several hubs of
8 cores with 32 typical stores each. What do the exchange, the standbys and the leader's work for each hub add to a warm burst? What does the loss of a zone cost when the
remaining hubs are on their own machines? The run uses 6 hubs in two zones and 192 sites, the smallest layout in which a zone has more than two hubs.
