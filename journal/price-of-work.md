# The price of work
