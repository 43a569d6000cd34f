"""A campaign that starts from an earlier one: its first phase prices those results again."""
