"""Checks the promises from outside: it knows only the commands, and shares no code with them."""
