"""`skyweave kafka`, against the mock broker inside librdkafka and a mock registry."""
