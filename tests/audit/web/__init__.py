"""The audit of the HTTP port's clients, and of the files that answers are written to."""
