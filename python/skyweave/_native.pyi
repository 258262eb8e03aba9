"""The extension module, whose source is in python/native. Its types are not described."""

from typing import Any

def __getattr__(name: str) -> Any: ...
