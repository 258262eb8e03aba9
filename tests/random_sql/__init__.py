"""Random statements, whose answers are checked against brute force in DuckDB."""
