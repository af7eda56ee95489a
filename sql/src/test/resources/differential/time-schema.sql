CREATE TABLE items (item integer PRIMARY KEY, category text);
CREATE TABLE dated (
    site_id integer, receipt integer, line integer, day date NOT NULL, sold_at timestamp, item integer,
    amount numeric(7, 2) NOT NULL, PRIMARY KEY (site_id, receipt, line));
CREATE TABLE keyed (
    site_id integer, receipt integer, line integer, date_key integer, sold_at timestamptz NOT NULL, item integer,
    amount numeric(7, 2) NOT NULL, PRIMARY KEY (site_id, receipt, line));
-- These two have hidden dates.
CREATE TABLE undated (
    site_id integer, receipt integer, line integer, sold_at timestamp, item integer,
    amount numeric(7, 2) NOT NULL, PRIMARY KEY (site_id, receipt, line));
CREATE TABLE instants (
    site_id integer, receipt integer, line integer, sold_at timestamptz NOT NULL, item integer,
    amount numeric(7, 2) NOT NULL, PRIMARY KEY (site_id, receipt, line));
