"""What a release stored gives the same answers and receipts after an upgrade."""
