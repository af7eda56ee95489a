-- Each fact table has another kind of date column.
CREATE TABLE date_dim (d_date_sk integer PRIMARY KEY, d_date date, d_month integer, d_dow integer NOT NULL);
CREATE TABLE calendar (id bigint PRIMARY KEY, d_date date, d_month integer, d_dow integer NOT NULL);
CREATE TABLE item (item_sk integer PRIMARY KEY, category text);

-- A nullable sequential key, without a foreign key.
CREATE TABLE tickets (
    site_id integer, ticket bigint, line integer, sold_date_sk integer, item_sk integer, amount numeric(7, 2) NOT NULL,
    PRIMARY KEY (site_id, ticket, line));
-- A yyyymmdd key that only its foreign key reveals.
CREATE TABLE refunds (
    site_id integer, ticket bigint, line integer, paid bigint CONSTRAINT paid_key REFERENCES calendar, item_sk integer,
    amount numeric(7, 2) NOT NULL, PRIMARY KEY (site_id, ticket, line));
-- A key within the primary key, and narrower than that of its dimension.
CREATE TABLE stock (
    site_id integer, date_id smallint, item_sk integer, ticket bigint, amount numeric(7, 2) NOT NULL,
    PRIMARY KEY (site_id, date_id, item_sk));
