"""What a pick risks: the futures that it is held against, and each wiring's regret in them."""
