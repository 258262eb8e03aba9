"""The errors that Skyweave raises. Each kind tells the caller what to do next."""


class Error(Exception):
    """Any failure. Its message names what was wrong, and then the remedy."""


class InvalidInput(Error):
    """An argument or a row is wrong, and nothing was applied. Mend it and send it again."""


class NotFound(Error):
    """There is no such catalog or version."""


class Denied(Error):
    """The caller lacks the right to do this."""


class Conflict(Error):
    """The key was used with other data. Choose another key."""


class Unavailable(Error):
    """A query was refused, or an ingest certainly did not and will not commit. Try again."""


class OutcomeUnknown(Error):
    """An ingest may have committed. Send the same key again to find out."""


class Cancelled(Error):
    """A query was cancelled, by its user or by an operator. Find out why before asking again."""
