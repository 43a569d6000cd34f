# Trying any outage
