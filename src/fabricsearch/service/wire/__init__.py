"""The messages between workers and servers, and their queues."""
