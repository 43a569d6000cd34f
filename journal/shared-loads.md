# Shared loads
