"""Flight SQL, through the stock ADBC driver."""
