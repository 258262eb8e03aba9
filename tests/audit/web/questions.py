"""The few questions that readers ask, so that each is worked out only once."""

from tests.audit.record import Question

# What a question calls the one table that readers upload.
UPLOAD = "TAP_UPLOAD.targets"
OPTICAL, DETECTIONS = "optical", "detections"
# Each has 50,000 rows or more, and the wide pairs are half a million.
CATALOGS = [Question(OPTICAL), Question(DETECTIONS)]
CONE = Question(OPTICAL, cone=(30, 50, 56.2))
PAIRS, WIDE_PAIRS = (Question(DETECTIONS, OPTICAL, radius) for radius in (25.0, 60.0))
NEAREST = Question(DETECTIONS, OPTICAL, 60.0, find="nearest", k=1)
UPLOADED = Question(UPLOAD, OPTICAL, 170.0)
