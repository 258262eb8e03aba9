"""Rougher nights than `make test` has time for, with more kinds of client. They need root."""
