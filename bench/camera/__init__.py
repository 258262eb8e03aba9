"""A camera's batches, sent from Python to Skyweave and to PostgreSQL with Q3C."""
