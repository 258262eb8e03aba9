"""A night in which crowds of small batches share commits, and ask for tables of every kind."""
