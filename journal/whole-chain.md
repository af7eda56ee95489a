# The whole chain

## Question

Do the figures of one shard hold at 640 typical stores? One machine cannot hold their 7 billion rows. Six hubs showed that a chain-wide query waits for the slowest hub
([many-hubs.md](many-hubs.md)), and that maximum grows with the hubs. So the run uses the whole layout: 20 hubs, 3 coordinators and 40 machines of 16 sites.
It replays templates and seeds that no tuning has used, with bursts 15 minutes apart.
