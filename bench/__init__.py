"""Benchmarks of Skyweave: against other tools (`peers`) and against its own size (`scale`)."""
