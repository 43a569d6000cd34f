"""The sentences, tables and numbers that the terminal and the pages both show."""
