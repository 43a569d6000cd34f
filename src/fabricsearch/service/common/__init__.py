"""What the service's parts share: configuration, the clock, connected workers and errors."""
