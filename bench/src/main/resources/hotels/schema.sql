-- A hotel group's star schema. The facts have no date column: they refer to the table dates by integer keys.

CREATE TABLE dates (
    date_key       integer PRIMARY KEY,
    calendar_date  date NOT NULL,
    year_number    integer NOT NULL,
    quarter_number integer NOT NULL,
    month_number   integer NOT NULL,
    week_index     integer NOT NULL,      -- consecutive across years
    day_name       text NOT NULL
);

CREATE TABLE hotels (
    site_id integer PRIMARY KEY,
    country text NOT NULL,
    brand   text NOT NULL
);

CREATE TABLE items (
    item_key   integer PRIMARY KEY,
    outlet     text NOT NULL,
    item_class text NOT NULL,             -- a class belongs to one outlet
    vendor     text NOT NULL,
    unit_price numeric(7, 2) NOT NULL
);

CREATE TABLE guests (
    guest_key    integer PRIMARY KEY,
    home_country text NOT NULL,
    tier         text,
    birth_year   integer NOT NULL
);

CREATE TABLE stays (
    site_id          integer NOT NULL,
    stay_id          bigint NOT NULL,
    date_key         integer NOT NULL,    -- the arrival
    booking_date_key integer NOT NULL,
    guest_key        integer,
    room_type        text NOT NULL,
    night_count      integer NOT NULL,
    amount           numeric(9, 2) NOT NULL,
    PRIMARY KEY (site_id, stay_id)
);

CREATE TABLE charges (
    site_id   integer NOT NULL,
    charge_id bigint NOT NULL,
    stay_id   bigint NOT NULL,
    date_key  integer NOT NULL,
    time_key  integer NOT NULL,           -- the minute of the day
    guest_key integer,
    item_key  integer NOT NULL,
    quantity  integer NOT NULL,
    amount    numeric(9, 2) NOT NULL,
    tip       numeric(7, 2),
    PRIMARY KEY (site_id, charge_id)
);

CREATE TABLE refunds (
    site_id   integer NOT NULL,
    charge_id bigint NOT NULL,
    date_key  integer,                    -- NULL until the refund is paid
    guest_key integer,
    item_key  integer NOT NULL,
    reason    text NOT NULL,
    amount    numeric(9, 2) NOT NULL,
    PRIMARY KEY (site_id, charge_id)
);
