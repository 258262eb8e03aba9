"""Where the time of a run on many machines went. See bench/README.md."""
