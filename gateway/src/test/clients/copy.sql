CREATE TEMP TABLE t (id int, "the text" text, amount numeric(4, 1));
COPY t FROM STDIN (FORMAT csv, HEADER);
id,text,amount
1,"a,""b""
c",1.25
2,,
3,"",3
4, \N ü,4
\.
COPY t ("the text", id) FROM STDIN WITH DELIMITER AS '|';
tab\tpipe\|slash\\\303\274\x41|5
\N|6
\\N|7
\.
COPY t (id, "the text") FROM STDIN CSV QUOTE '#' ESCAPE '\' NULL 'none';
8,#a\#b\\c\d#
9,none
10,#none#
\.
COPY t FROM STDIN CSV;
11,too,many,values
\.
COPY t FROM STDIN CSV;
11,fine,1
12,overflow,1000
\.
COPY t (id) FROM STDIN;
eleven
\.
COPY (TABLE t ORDER BY id) TO STDOUT;
COPY (TABLE t ORDER BY id) TO STDOUT (DELIMITER '|', NULL '', HEADER true);
COPY (TABLE t ORDER BY id) TO STDOUT WITH CSV HEADER;
COPY (TABLE t ORDER BY id) TO STDOUT (FORMAT csv, DELIMITER ';', FORCE_QUOTE *, ESCAPE '\', ENCODING 'UTF8');
COPY (TABLE t ORDER BY id) TO STDOUT (FORMAT csv, FORCE_QUOTE (amount), NULL 'none');
COPY (SELECT '\.') TO STDOUT CSV;
COPY (SELECT 1 AS a WHERE false) TO STDOUT CSV HEADER;
COPY (SELECT tablename FROM pg_tables WHERE schemaname = 'public') TO STDOUT;
COPY (SELECT 1 / 0) TO STDOUT;
COPY (SELECT 1) TO STDOUT (FORMAT xml);
COPY (SELECT 1) TO STDOUT (QUOTE '"');
COPY missing TO STDOUT;
TRUNCATE t;
INSERT INTO t VALUES (1, 'x', 2);
\copy t (amount, id) to stdout csv header
