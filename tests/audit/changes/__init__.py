"""A night in which batches replace each other and change the columns, while others follow."""
