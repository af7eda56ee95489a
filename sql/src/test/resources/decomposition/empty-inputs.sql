-- name: empty_input_failing_key
SELECT b.quantity * 2, count(DISTINCT a.receipt_id) FILTER (WHERE false)
FROM sales a JOIN sales b ON a.site_id = b.site_id AND a.receipt_id = b.receipt_id AND a.line_number = b.line_number
GROUP BY 1;

-- name: empty_input_two_branches
SELECT b.sold_at + interval '1 day', count(*), count(DISTINCT a.customer_id) FILTER (WHERE false)
FROM sales a JOIN sales b ON a.site_id = b.site_id AND a.receipt_id = b.receipt_id AND a.line_number = b.line_number
GROUP BY 1;

-- name: empty_input_key_column_division
SELECT 100 / b.line_number, count(DISTINCT a.receipt_id) FILTER (WHERE false)
FROM sales a JOIN sales b ON a.site_id = b.site_id AND a.receipt_id = b.receipt_id AND a.line_number = b.line_number
GROUP BY 1;

-- name: empty_input_lookup_division
SELECT 100 / b.product_id, count(DISTINCT a.receipt_id) FILTER (WHERE false)
FROM sales a JOIN sales b ON a.site_id = b.site_id AND a.receipt_id = b.receipt_id AND a.line_number = b.line_number
GROUP BY 1;

-- name: empty_input_ordinary_aggregate
SELECT b.channel, count(*), string_agg(b.channel, '') FILTER (WHERE false)
FROM sales a JOIN sales b ON a.site_id = b.site_id AND a.receipt_id = b.receipt_id AND a.line_number = b.line_number
GROUP BY 1;

-- name: empty_input_empty_join
SELECT b.channel, count(*)
FROM sales a JOIN sales b ON a.site_id = b.site_id AND a.receipt_id = b.receipt_id AND a.line_number = b.line_number
WHERE b.channel IS NULL
GROUP BY 1;
