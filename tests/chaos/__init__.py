"""Real clients, real processes, random faults, and a record of it all that is checked offline."""
