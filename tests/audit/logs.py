"""Follows the gateways' logs, to catch the steward in the act."""


class Logs:
    """Reads only what is written from now on."""

    def __init__(self, folder, names):
        self.paths = {name: folder / "logs" / f"{name}.log" for name in names}
        self.offsets = {name: path.stat().st_size for name, path in self.paths.items()}

    def writer_of(self, message):
        """The name of a process that has logged this message since the last look, or None."""
        for name, path in self.paths.items():
            with path.open("rb") as file:
                file.seek(self.offsets[name])
                lines, newline, _ = file.read().rpartition(b"\n")
            self.offsets[name] += len(lines + newline)
            if f'"message":"{message}"'.encode() in lines:
                return name
        return None
