"""The user's campaign file: types, checks and messages."""
