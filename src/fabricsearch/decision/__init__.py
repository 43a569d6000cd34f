"""What decides a pick: a buyer's question, the ranking that answers it, and what it needs scored.

Nothing here draws a page or writes a file, so breeders and reports share it.
"""
