"""Writes, queries and healing go on while one machine is alive and useless, whatever its role."""
