"""Prints what SQLAlchemy reflects from the server that the PG* environment variables name."""
import sqlalchemy

inspector = sqlalchemy.inspect(sqlalchemy.create_engine("postgresql+psycopg2://"))
print(inspector.get_schema_names(), inspector.get_table_names(), inspector.get_view_names())
print(inspector.has_table("items"), inspector.has_table("missing"))
print(inspector.get_columns("items"), inspector.get_columns("items", schema="public"))
print(inspector.get_pk_constraint("items"), inspector.get_foreign_keys("items"), inspector.get_indexes("items"))
print(inspector.get_unique_constraints("items"), inspector.get_check_constraints("items"))
print(inspector.get_table_comment("items"))
