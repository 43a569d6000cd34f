"""A vendor's file as it arrives, turned into a plain cable list. Start at `convert`."""
