-- name: extremes of a quotient, with both of its scales in one group
SELECT product_id, min(net_amount / nullif(quantity, 0)), max(net_amount / nullif(quantity, 0)) FROM sales GROUP BY 1;
SELECT site_id, receipt_id, max(discount_amount / nullif(net_amount + discount_amount, 0)) FROM sales GROUP BY 1, 2;
SELECT category, min(-cost_amount / (quantity * list_price)) FROM sales JOIN products USING (product_id) WHERE quantity * list_price <> 0 GROUP BY 1;
SELECT site_id, receipt_id, max(quantity / 7), min(3 / net_amount) FROM sales WHERE net_amount <> 0 GROUP BY 1, 2

-- name: sums and averages of a quotient
SELECT product_id, sum(net_amount / nullif(quantity, 0)), avg(net_amount / nullif(quantity, 0)), count(net_amount / nullif(quantity, 0)) FROM sales GROUP BY 1;
SELECT site_id, receipt_id, sum(discount_amount / nullif(cost_amount, 0)), avg(promotion_id / 7.3) FROM sales GROUP BY 1, 2;
SELECT channel, region, avg(price), max(price) FROM (SELECT *, 100 * cost_amount / nullif(net_amount, 0) AS price FROM sales) s JOIN sites USING (site_id) GROUP BY ROLLUP (1, 2);
SELECT sum(net_amount / quantity), max(net_amount / quantity), count(net_amount / quantity) FROM sales WHERE quantity > 100000

-- name: quotients that are too large, too small or have a large divisor, beside regular ones
SELECT site_id, sum(net_amount * 977 / nullif(quantity, 0)), max(net_amount * 977 / nullif(quantity, 0)), min(net_amount * 977 / nullif(quantity, 0)) FROM sales GROUP BY 1;
SELECT product_id, avg(quantity / nullif(net_amount * 1301, 0)), min(quantity / nullif(net_amount * 1301, 0)), max(quantity / nullif(net_amount * 1301, 0)) FROM sales GROUP BY 1;
SELECT product_id, sum(customer_id / nullif(net_amount, 0)), max(net_amount / nullif(customer_id, 0)) FROM sales GROUP BY 1

-- name: a quotient is not evaluated on the rows that a condition rejects
SELECT channel, sum(net_amount / discount_amount) FILTER (WHERE discount_amount <> 0), max(CASE WHEN discount_amount > 0 THEN net_amount / discount_amount END) FROM sales GROUP BY 1;
SELECT channel, avg(CASE WHEN discount_amount = 0 THEN NULL ELSE quantity / discount_amount END) FROM sales GROUP BY 1;
SELECT channel, min(net_amount / discount_amount), avg(net_amount / discount_amount) FROM sales WHERE line_number / line_number = 1 AND discount_amount <> 0 GROUP BY 1

-- name: a rounded quotient as a key, in a condition and in a measure
SELECT round(net_amount / nullif(quantity, 0), 2), trunc(-net_amount / nullif(quantity, 0), 4), count(*) FROM sales GROUP BY 1, 2;
SELECT floor(10 * discount_amount / nullif(net_amount + discount_amount, 0)), ceil(cost_amount / nullif(net_amount, 0) * 100), sum(quantity) FROM sales GROUP BY 1, 2;
SELECT round(100 * (quantity / nullif(net_amount * 1301, 0)), 2), round(net_amount * 977 / nullif(quantity, 0)), count(*) FROM sales GROUP BY 1, 2;
SELECT (cost_amount / net_amount)::numeric(9, 1), count(*) FROM sales WHERE net_amount <> 0 AND round(quantity / net_amount, 1) < 0.5 GROUP BY 1;
SELECT channel, sum(round(net_amount / nullif(quantity, 0), 2)), max(CASE WHEN discount_amount <> 0 THEN round(quantity / discount_amount, 3) ELSE 0 END) FROM sales GROUP BY 1

-- name: excluded_rows_cannot_overflow_a_widened_sum
SELECT sum(weight * weight) FROM (
  SELECT site_id, line_number, CASE WHEN line_number = 1 THEN 9223372036854775807 ELSE receipt_id END AS weight FROM sales) s
  WHERE line_number * site_id > site_id;

-- name: compared_quotient_with_a_wide_divisor
SELECT count(*) FROM sales WHERE quantity / (greatest(receipt_id, 9000000000000000000)::numeric * 2147483647) > 99999999;
