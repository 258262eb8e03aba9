"""The HTTP port, through the clients that astronomers use."""
