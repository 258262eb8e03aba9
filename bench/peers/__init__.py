"""Skyweave and other cross-match tools, timed on one sky and held to the same answers."""
