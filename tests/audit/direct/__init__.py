"""Nights of visits so large that they go straight to the nodes."""
