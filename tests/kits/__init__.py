"""What the tests of faults share, beside `cluster` and `traffic`. Each module is for one kind of fault or request."""
