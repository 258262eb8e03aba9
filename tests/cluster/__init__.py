"""Tests that need a cluster of their own."""
