-- Each result is the same for every choice among tied rows, provided that all references see one choice.

-- name: shares_of_tied_top_rows
WITH latest AS (SELECT * FROM sales ORDER BY sale_date DESC LIMIT 10)
SELECT sum(total) - (SELECT sum(net_amount) FROM latest)
FROM (SELECT product_id, sum(net_amount) AS total FROM latest GROUP BY 1) totals;

-- name: self_join_on_tied_row_numbers
WITH numbered AS (SELECT *, row_number() OVER (ORDER BY sale_date) AS n FROM sales)
SELECT count(*) FROM numbered a JOIN (SELECT n, product_id, net_amount FROM numbered) b USING (n, product_id, net_amount);

-- name: row_subquery_with_ties
SELECT count(*) > 0 FROM sales
WHERE (receipt_id, product_id, net_amount) = (SELECT receipt_id, product_id, net_amount FROM sales ORDER BY sale_date DESC LIMIT 1);

-- name: materialized_table_in_date_condition
WITH opened AS (SELECT site_id, opened_on FROM sites ORDER BY site_id LIMIT 2)
SELECT count(*), (SELECT count(*) FROM opened) FROM sales
WHERE sale_date > (SELECT max(sites.opened_on) FROM opened JOIN sites USING (site_id));

-- name: materialized_table_joined_with_site_table
WITH best AS (SELECT product_id FROM sales GROUP BY 1 ORDER BY sum(net_amount) DESC, 1 LIMIT 3)
SELECT product_id, count(DISTINCT receipt_id), (SELECT count(*) FROM best)
FROM sales JOIN best USING (product_id) WHERE product_id IN (SELECT product_id FROM best) GROUP BY 1;

-- name: fence_below_failing_condition
WITH priced AS MATERIALIZED (SELECT net_amount / quantity AS price FROM sales JOIN sites ON sites.site_id + 1 = quantity)
SELECT count(*) FROM priced WHERE price > 2;

-- name: guarded_subquery_over_site_table
SELECT site_id, CASE WHEN site_id <> 1 THEN (SELECT sum(quantity / (s.site_id - 1)) FROM sales WHERE sales.site_id = s.site_id) END
FROM sites s;
SELECT sum(CASE WHEN quantity <> 0 THEN (SELECT max(site_id) FROM sites WHERE site_id <= net_amount / quantity) END) FROM sales;

-- name: filters_of_the_references_of_a_float_sum
WITH totals AS (SELECT site_id, product_id, sum(round(net_amount)::float8) AS total FROM sales GROUP BY 1, 2)
SELECT product_id, a.total - b.total FROM totals a JOIN totals b USING (product_id) WHERE a.site_id = 1 AND b.site_id = 2 AND b.total > 3;

-- name: one_reference_without_a_filter
WITH totals AS (SELECT site_id, product_id, sum(round(net_amount)::float8) AS total FROM sales GROUP BY 1, 2)
SELECT product_id, total - (SELECT max(total) FROM totals) FROM totals WHERE site_id = 1;

-- name: filters_through_a_reference_table_and_an_outer_join
WITH totals AS (SELECT site_id, product_id, sum(round(net_amount)::float8) AS total FROM sales GROUP BY 1, 2)
SELECT s.site_id, a.total, b.total FROM sites s JOIN totals a USING (site_id)
LEFT JOIN totals b ON b.site_id = 2 AND b.product_id = a.product_id WHERE s.region < 'O';

-- name: filter_in_a_second_shared_query
WITH totals AS (SELECT site_id, product_id, sum(round(net_amount)::float8) AS total FROM sales GROUP BY 1, 2),
first_site AS (SELECT product_id, sum(total) AS total FROM totals WHERE site_id = 1 GROUP BY 1)
SELECT product_id, total - (SELECT max(total) FROM first_site) FROM totals t
WHERE site_id = 2 AND EXISTS (SELECT FROM first_site f WHERE f.product_id = t.product_id);
