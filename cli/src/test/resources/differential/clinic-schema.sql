-- A schema unlike Bodega's: quoted names, text and composite keys, nullable or no dates, a table without a key.

CREATE TABLE "Drug Codes" (
    "Code"     text PRIMARY KEY,
    "group"    varchar(10),
    strength   numeric,
    is_generic boolean,
    dosing     interval
);

CREATE TABLE tariffs (
    "Code" text NOT NULL,
    band   smallint NOT NULL,
    price  numeric(7, 2),
    PRIMARY KEY ("Code", band)
);

CREATE TABLE "Visits" (
    "Clinic No" smallint NOT NULL,
    visit_id    uuid PRIMARY KEY,
    "Code"      text,
    band        smallint,
    "date"      date,
    seen_at     timestamptz NOT NULL,
    "Fee ""€""" numeric,
    weight      double precision,
    ratio       real,
    ward        char(3),
    waited      interval,
    row_count   integer
);

CREATE TABLE readings (
    site_id  bigint NOT NULL,
    taken_at timestamp,
    slot     time,
    "Code"   text,
    value    bigint,
    amount   numeric(38, 10)
);

CREATE TABLE doses (
    site_id  integer NOT NULL,
    "Code"   text NOT NULL,
    given_on date NOT NULL,
    due_on   date NOT NULL,
    units    integer,
    PRIMARY KEY (site_id, "Code", given_on)
);
