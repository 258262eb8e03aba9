"""A night of objects, moving stars and private tables, in which each client is a process."""
