"""Many users on one cluster: their shares, and the stopping of their work."""
