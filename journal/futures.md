# Futures as campaigns of their own
