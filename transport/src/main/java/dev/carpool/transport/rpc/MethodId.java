package dev.carpool.transport.rpc;

/** The wire id of every remote method. An id is never reused, so nodes of two releases cannot confuse two methods. */
public enum MethodId {
    LINK_HANDSHAKE(1),
    LINK_REQUESTS(2),
    LINK_REPLIES(3),
    LINK_READ_SEGMENT(4),
    LINK_PROBE(5),
    LINK_READ_PROJECTION(6),
    LINK_READ_REFERENCE_CHANGES(7),
    LINK_PING_HUB(13),
    LINK_GET_HIGH_WATER_MARKS(14),
    LINK_SET_HUBS(15),
    LINK_VERIFY_HISTORY(16),
    LINK_REPORT_COMMIT(17),
    LINK_REPORT_SOURCE_HEALTH(29),
    HEARTBEAT(32),
    GET_INVENTORY(33),
    RESOLVE_FILTERS(34),
    OPEN_WINDOW(35),
    RUN_QUERY(36),
    RELEASE_WINDOW(37),

    STORE_PAGE(39),
    READ_PAGE(40),
    PROBE_SITE(41),
    FETCH_PARTS(42),
    READ_PART(43),
    REASSIGN_SITES(44),
    LIST_RUNS(45),
    AWAIT_RUN(46),
    FIND_MISSING_PAGES(48),
    EXCHANGE_COMMIT_MARK(58),
    RAFT_START_ELECTION(59),
    RAFT_GET_SILENCE(60),
    PUBLISH_CATALOG(62),
    PUBLISH_TOPOLOGY(63),
    RAFT_REQUEST_VOTE(64),
    RAFT_APPEND_ENTRIES(65),
    RAFT_INSTALL_SNAPSHOT(66),
    RAFT_PING(67),
    RAFT_FORWARD(68),
    RAFT_GET_POSITION(69),
    GET_SCHEDULER_REPORT(72),
    CANCEL_STATEMENT(73),
    RESERVE_RAW_ROW_QUERY(74),
    GET_HUB_REACHABILITY(79),
    PUBLISH_USERS(90),
    SEARCH_HISTORY(91),
    SEARCH_AUDIT(92),
    SEARCH_SUBMISSIONS(93),
    GET_SITE_TOPOLOGY(94),
    STORE_LIST_MANIFESTS(96),
    STORE_READ_SEGMENTS(98),
    RUN_PARTITION(110);

    private final int value;

    MethodId(int value) {
        this.value = value;
    }

    public int getValue() {
        return value;
    }
}
