"""An outside audit: record what clients send and get while machines fail, then check the record."""
