"""Benchmarks of Skyweave, each a module to run. README.md says what they measure."""
