"""One night of visits, played open loop against Skyweave and against PostgreSQL with Q3C."""
